"""A site's etcd of three members, of which the first that the keepers ask has a damaged database."""

import base64
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import unittest
from typing import Any, Callable

from harness import ClusterTest, eventually
from isolation import isolate
from site_etcd import SiteEtcd


def pairs_of(member: SiteEtcd) -> dict[bytes, Any]:
    def listing() -> Any:
        try:
            status, body = member.post("/v3/kv/range", b'{"key": "AA==", "range_end": "AA=="}')
        except OSError:
            return None
        return status == 200 and json.loads(body)

    return {base64.b64decode(pair["key"]): pair for pair in eventually("it answers", listing).get("kvs", [])}


class MembersCase(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        site = SiteEtcd(self, 7100)
        site.stop()
        self.members = site.start_members(7110, 7120, 7130)
        self.damaged, self.sound, _ = self.members
        self.database = site.keys / "7110/member/snap/db"
        for member in self.members:
            pairs_of(member)

    def begin(self, members: list[SiteEtcd]) -> None:
        self.up(1, "--etcd-endpoints", ",".join(each.url for each in members), *self.damaged.files)
        self.finish("earlier")

    def finish(self, job: str) -> None:
        self.wait(self.submit(options=("--id", job)))

    def revisions(self, key: bytes) -> dict[bytes, int]:
        pairs = pairs_of(self.damaged).items()
        return {name: int(pair["mod_revision"]) for name, pair in pairs if re.search(key, name)}

    def flush(self) -> None:
        """Gets all writes out of the damaged member's cache. Nor is the next revision then from the future."""
        last = os.urandom(8).hex().encode()
        put = json.dumps({"key": base64.b64encode(last).decode()}).encode()
        eventually("it is written", lambda: self.damaged.post("/v3/kv/put", put)[0] == 200)
        self.assertIn(last, pairs_of(self.damaged))
        eventually("it is on the disk", lambda: last in self.database.read_bytes())

    def shift_revisions(self, key: bytes, change: int) -> None:
        """Each is under 128, so it takes one byte."""
        self.flush()
        right = self.revisions(key)
        self.assertTrue(right)

        def shift() -> bool:
            with self.database.open("r+b") as file:
                contents = file.read()
                for name, revision in right.items():
                    for found in re.finditer(name + rb"\x10.\x18" + re.escape(bytes([revision])), contents, re.S):
                        file.seek(found.end() - 1)
                        file.write(bytes([revision + change]))
            self.flush()
            return self.revisions(key).items().isdisjoint(right.items())  # a keeper may write a mended key at once

        eventually("it shows", shift)

    def pause_and_shift(self, key: bytes) -> None:
        """The keeper stands still meanwhile, so that no write of its own undoes the damage."""
        keeper = self.machine("m0")["keeper_pid"]
        os.kill(keeper, signal.SIGSTOP)
        try:
            self.shift_revisions(key, -1)
        finally:
            os.kill(keeper, signal.SIGCONT)

    def start_keeper(self) -> None:
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")

    def assert_others_have(self, job: str) -> None:
        def records(member: SiteEtcd) -> list[bytes]:
            pairs = pairs_of(member).items()
            return [base64.b64decode(pair["value"]) for key, pair in pairs if key.endswith(f"/job/{job}".encode())]

        for member in self.members[1:]:
            self.assertTrue(any(b'"done"' in each for each in records(member)), "only the damaged member has the job")


class DamagedMemberTest(MembersCase):
    COORDINATOR = rb"/troth/\w+/records/coordinator"

    def assert_passed_over(self, key: bytes, change: int) -> None:
        self.begin(self.members)
        self.troth("down")
        self.shift_revisions(key, change)
        self.troth("up")
        self.finish("later")
        self.assert_others_have("later")

    def test_a_lower_revision_of_the_coordinator_is_passed_over(self) -> None:
        self.assert_passed_over(self.COORDINATOR, -1)

    def test_so_is_a_higher_one(self) -> None:
        self.assert_passed_over(self.COORDINATOR, 1)

    def test_so_is_damage_under_a_running_coordinator(self) -> None:
        self.begin(self.members)
        self.pause_and_shift(self.COORDINATOR)
        self.finish("later")
        self.assert_others_have("later")

    def test_so_is_a_member_that_seems_to_be_from_a_snapshot(self) -> None:
        self.begin(self.members)
        self.pause_and_shift(rb"/records/progress/0/\w+")
        self.finish("later")
        self.assert_others_have("later")
        self.troth("down")
        self.troth("up")
        self.finish("last")
        self.assert_others_have("last")

    def test_one_that_seems_so_is_not_believed_until_most_members_are_named(self) -> None:
        self.begin([self.damaged])
        self.pause_and_shift(rb"/records/progress/0/\w+")
        marks = {key for key in pairs_of(self.sound) if b"/records/progress/" in key}
        self.attempt("submit", "--dir", self.dir, "--id", "early", "--timeout", 3, *self.scripted())
        doubt = "only 1 of its 3 members show that"
        eventually("it says why it waits", lambda: doubt in self.status()["catalog"]["problem"])
        code, _, said = self.attempt("forget", "--dir", self.dir, "--force", self.damaged.url)
        self.assertNotEqual(code, 0)
        self.assertIn(doubt, said)
        for member in self.members:
            self.assertEqual({key for key in pairs_of(member) if b"/records/progress/" in key}, marks)
        self.troth("down")
        self.troth("up", "--etcd-endpoints", ",".join(each.url for each in self.members), *self.damaged.files)
        self.finish("later")
        self.assert_others_have("earlier")
        self.assert_others_have("later")

    def test_a_loss_that_most_members_show_is_written_back(self) -> None:
        self.begin(self.members)
        self.members[2].stop()
        pairs = pairs_of(self.sound)
        for key in (key for key in pairs if re.search(rb"/records/(job/|progress/)", key)):
            self.sound.post("/v3/kv/deleterange", json.dumps({"key": pairs[key]["key"]}).encode())
        self.finish("later")
        self.members[2].start("7130")
        self.assert_others_have("earlier")
        self.assert_others_have("later")

    def await_refusal(self) -> str:
        """Returns the key whose deletion overrules it."""

        def verdict() -> Any:
            status = self.status()
            self.assertFalse(status["coordinator"], "it coordinates on the damaged member alone")
            return re.search(r"is damaged.* delete (\S+)", status["catalog"]["problem"])

        self.start_keeper()
        return str(eventually("it says why", verdict)[1])

    def test_one_that_hides_the_coordinator_is_refused_though_no_other_is_named(self) -> None:
        self.begin([self.damaged])
        self.troth("down")
        self.shift_revisions(self.COORDINATOR, -1)  # which waits until a restart would not write it again
        self.damaged.stop()
        hidden = re.sub(rb"(/troth/\w+/)records/coordinator", rb"\1recordr/coordinator", self.database.read_bytes())
        self.database.write_bytes(hidden)
        self.damaged.start("7110")
        self.await_refusal()

    def test_so_is_one_with_an_old_receipt_until_it_is_mended(self) -> None:
        self.begin([self.damaged])
        self.troth("down")
        receipt = rb"/troth/\w+/receipts/m0/0"
        self.shift_revisions(receipt, -1)
        self.assertIn(self.await_refusal().encode(), pairs_of(self.sound))
        self.shift_revisions(receipt, 1)
        self.finish("later")
        self.assert_others_have("later")


class MinorityTest(MembersCase):
    """The keepers are told of one member of three, so they cannot tell a restore from its damage."""

    def test_a_keeper_that_knows_no_better_waits_once_another_has_seen_the_loss(self) -> None:
        self.up(2, "--etcd-endpoints", self.damaged.url, *self.damaged.files)
        self.troth("down")
        self.restart_members(lambda data: shutil.copytree(data, f"{data}-backup"))
        self.start_keeper()
        self.troth("ready", "--machines", 1)
        self.troth("down")
        self.restart_members(lambda data: (shutil.rmtree(data), os.rename(f"{data}-backup", data)))
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        self.troth("ready", "--machines", 1)
        # It has nobody to tell.
        port = self.machine("m1")["address"].split(":")[1]
        block = f"table ip t {{ chain c {{ type filter hook output priority 0; tcp dport {port} reject; }}; }}"
        subprocess.run(["nft", block], check=True)
        self.addCleanup(subprocess.run, ["nft", "delete table ip t"], check=True)
        self.start_keeper()
        for name in ("m0", "m1"):
            log = self.folder(name) / "keeper.log"
            eventually(f"{name} waits", lambda log=log: "only 1 of its 3 members show that" in log.read_text())

    def restart_members(self, change: Callable[[pathlib.Path], object]) -> None:
        for member in self.members:
            member.stop()
        for member in self.members:
            change(member.keys / str(member.port))
            member.start(str(member.port))


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
