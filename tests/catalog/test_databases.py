"""Damage that leaves the databases of members well formed."""

import http.client
import json
import re
import shutil
import ssl
import struct
from pathlib import Path
from collections.abc import Callable
from typing import Any

from cluster import ClusterTest, Machine, Status, wait_until


def without_last_revision(database: bytes) -> bytes:
    """As if the last page were from just before its last transaction, which holds "job c" and a receipt."""
    contents = bytearray(database)
    for page in range(0, len(contents), 4096):
        flags, count = struct.unpack_from("<HH", contents, page + 8)
        if flags != 2 or b"/job c" not in contents[page : page + 4096]:
            continue
        struct.pack_into("<H", contents, page + 10, max(count - 2, 0))
        keys = page + 16 * (count + 1)
        for element in range(page + 16, keys - 32, 16):
            struct.pack_into("<I", contents, element + 4, struct.unpack_from("<I", contents, element + 4)[0] - 32)
        contents[keys - 32 : page + 4096] = contents[keys : page + 4096] + bytes(32)
    return bytes(contents)


def without_record(database: bytes, key: bytes) -> bytes:
    """As if each page that has `key` were from a time when it did not."""
    contents = bytearray(database)
    for page in range(0, len(contents), 4096):
        flags, count = struct.unpack_from("<HH", contents, page + 8)
        if flags != 2 or key not in contents[page : page + 4096]:
            continue
        entries = []
        for element in range(page + 16, page + 16 * (count + 1), 16):
            kind, offset, key_bytes, value_bytes = struct.unpack_from("<IIII", contents, element)
            entry = contents[element + offset :][: key_bytes + value_bytes]
            if kind != 0 or key not in entry:
                entries.append((kind, key_bytes, entry))
        struct.pack_into("<H", contents, page + 10, len(entries))
        place = page + 16 * (len(entries) + 1)
        for element, (kind, key_bytes, entry) in zip(range(page + 16, place, 16), entries):
            struct.pack_into("<IIII", contents, element, kind, place - element, key_bytes, len(entry) - key_bytes)
            contents[place : place + len(entry)] = entry
            place += len(entry)
    return bytes(contents)


def shift_revisions(database: Path, key: bytes, change: int) -> None:
    with database.open("r+b") as file:
        revisions = list(re.finditer(key + rb"\x10.\x18(.)", file.read(), re.S))
        assert revisions
        for found in revisions:
            file.seek(found.start(1))
            file.write(bytes([found[1][0] + change]))


class WhileRunning(ClusterTest):
    """A machine asks its own member first, and later the one that last answered it."""

    def setUp(self) -> None:
        super().setUp()
        self.writer, _, self.reader = self.start_cluster(3)
        self.wait_for_holders("etcd", self.machines)
        for _ in range(2):
            self.writer.put("job a", "old")
        self.writer.put("job b")
        self.await_in_databases("job b")
        self.databases = [next(each.dir.glob("etcd-*/member/snap/db")) for each in self.machines]

    def test_a_member_with_a_wrong_revision_is_outvoted_and_replaced(self) -> None:
        right = self.writer.list("job a")["records"][0]["version"]
        shift_revisions(self.databases[2], b"/job a", -1)
        self.assertEqual(self.reader.commit({"job a": right - 1}, {"job a": "lost"}, 30)["status"], Status.CONFLICT)
        self.assertEqual(self.reader.commit({"job a": right}, {"job a": "new"}, 30)["status"], Status.OK)
        wait_until(lambda: not self.databases[2].exists(), "it is replaced")
        for machine in self.machines:
            self.assertEqual(machine.list("job a")["records"][0]["value"], "new")

    def test_a_member_with_a_damaged_revision_gives_no_old_version(self) -> None:
        right = self.reader.list("job a")["records"]
        for database in self.databases:
            shift_revisions(database, b"/job a", -1)
            self.assertEqual(self.reader.list("job a")["records"], right)
            shift_revisions(database, b"/job a", 1)

    def test_a_member_that_has_skipped_a_write_gives_no_old_records(self) -> None:
        shift_revisions(self.databases[2], b"/receipts/keeper/m0/0", -1)
        self.assertEqual(self.writer.commit({}, {"job a": "new", "job b": None}, 30)["status"], Status.OK)
        records = self.reader.list("job")["records"]
        self.assertEqual({each["key"]: each["value"] for each in records}, {"job 0": "", "job a": "new"})


class WellFormedDamage(ClusterTest):
    def write(self, values: dict[str, str | None]) -> None:
        self.assertEqual(self.machines[0].commit({}, values, 30)["status"], Status.OK)

    def records(self) -> dict[str, str]:
        listing = self.machines[0].list("job")
        self.assertEqual(listing["status"], Status.OK, self.machines[0].health())
        return {record["key"]: record["value"] for record in listing["records"]}

    def setUp(self) -> None:
        super().setUp()
        self.wait_for_holders("etcd", self.start_cluster(3))

    def assert_outlives(self, spoil: Callable[[bytes], bytes]) -> None:
        self.write({"job c": "last"})
        before = self.records()
        databases = list(self.root.glob("m*/etcd-*/member/snap/db"))
        self.await_in_databases("job c")
        self.kill_all()
        for database in databases:
            sound = database.read_bytes()
            self.assertTrue(spoil(sound) != sound, "nothing was damaged")
            database.write_bytes(spoil(sound))
        for machine in self.machines:
            machine.start("resume")
        self.assertEqual(self.records(), before)

    def test_a_write_whose_key_has_become_that_of_a_later_one(self) -> None:
        self.write({"job a": "first"})
        self.write({"job b": "second"})
        self.assert_outlives(lambda database: database.replace(b"/job a", b"/job b"))

    def test_a_deletion_whose_key_has_become_another(self) -> None:
        self.write({"job a": "first", "job b": "second"})
        self.write({"job a": None})
        self.assert_outlives(lambda database: re.sub(rb"(t\n.\w{16}/\w+/job )a", rb"\1b", database, flags=re.S))

    def test_a_wrong_revision_of_the_layout(self) -> None:
        self.assert_outlives(lambda database: re.sub(rb"(/layout\x10.\x18).", b"\\1\x01", database, flags=re.S))

    def test_a_last_page_from_before_its_last_write(self) -> None:
        for number in range(3):
            self.write({"job b": str(number)})
        self.assert_outlives(without_last_revision)

    def ask_etcd(self, machine: Machine, path: str, **request: object) -> Any:
        words = Path(f"/proc/{machine.etcd_pids()[0]}/cmdline").read_text().split("\0")
        flags = dict(word.partition("=")[::2] for word in words)
        context = ssl.create_default_context(cafile=flags["--trusted-ca-file"])
        context.load_cert_chain(flags["--cert-file"], flags["--key-file"])
        etcd = http.client.HTTPSConnection(flags["--listen-client-urls"].removeprefix("https://"), context=context)
        self.addCleanup(etcd.close)
        etcd.request("POST", path, json.dumps(request))
        return json.load(etcd.getresponse())

    def compact(self, key: str) -> None:
        """Drops the history before the write of `key`, as etcd would within a minute."""
        revision = self.machines[0].list(key)["records"][0]["version"] % 2**40
        self.assertIn("header", self.ask_etcd(self.machines[0], "/v3/kv/compaction", revision=revision, physical=True))

    def change_leader(self) -> None:
        def status(machine: Machine) -> Any:
            return self.ask_etcd(machine, "/v3/maintenance/status")["header"]

        def has_changed() -> bool:
            for machine in self.machines:  # only the leader obeys
                heir = status(self.machines[self.machines.index(machine) - 1])["member_id"]
                self.ask_etcd(machine, "/v3/maintenance/transfer-leadership", targetID=heir)
            return int(status(self.machines[0])["raft_term"]) > term

        term = max(int(status(machine)["raft_term"]) for machine in self.machines)
        wait_until(has_changed, "etcd has another leader")

    def test_an_old_page_in_the_only_database_whose_log_is_the_newest(self) -> None:
        self.assert_laggards_outvote_an_old_page(lambda: None)

    def test_even_if_that_log_has_seen_an_election(self) -> None:
        self.assert_laggards_outvote_an_old_page(self.change_leader)

    def test_even_if_the_laggards_cannot_be_read_at_first(self) -> None:
        failing = self.machines[0].dir.with_name("failing-etcd")
        # A reading has two tries, with the database and without. Each machine is the parent of its own.
        failing.write_text(f"""#!/bin/sh
case "$*" in *--force-new-cluster*) mkdir "$0.$PPID.1" || mkdir "$0.$PPID.2" && exit 1;; esac
exec {shutil.which("etcd")} "$@"
""")
        failing.chmod(0o700)
        self.assert_laggards_outvote_an_old_page(lambda: None, str(failing))
        self.assertEqual(len(list(failing.parent.glob("failing-etcd.*"))), 4)

    def assert_laggards_outvote_an_old_page(self, after_backups: Callable[[], None], their_etcd: str = "etcd") -> None:
        for key in ("job a", "job b"):
            self.write({key: "x" * 600})
        self.compact("job b")
        self.write({"job b": None, "job c": "last"})
        before = self.records()
        self.await_in_databases("job c")
        for machine in self.machines[1:]:
            machine.back_up_disk()
        after_backups()
        self.write({"job 0": None, "job d": "later"})
        self.await_in_databases("job d")
        self.kill_all()
        database = next(self.machines[0].dir.glob("etcd-*/member/snap/db"))
        database.write_bytes(without_record(database.read_bytes(), b"/job a"))
        for machine in self.machines[1:]:
            machine.restore_old_disk()
        for machine in self.machines:
            machine.start("resume", etcd="etcd" if machine is self.machines[0] else their_etcd)
        self.assertEqual(self.records(), {"job a": before["job a"], "job c": "last", "job d": "later"})

    def vouch(self) -> None:
        """As a coordinator does."""
        self.assertEqual(self.machines[0].process.ask({"verb": "vouch", "timeout_ms": 30_000})["status"], Status.OK)

    def restart_with_an_old_page_in_every_database(self, etcd: str) -> None:
        """So no copy outvotes another."""
        self.vouch()
        for key in ("job a", "job b"):
            self.write({key: "x" * 600})
        self.compact("job b")
        self.write({"job b": None, "job c": "last"})
        self.await_in_databases("job c")
        self.kill_all()
        for database in self.root.glob("m*/etcd-*/member/snap/db"):
            database.write_bytes(without_record(database.read_bytes(), b"/job a"))
        for machine in self.machines:
            machine.start("resume", etcd=etcd)

    def test_an_old_page_that_no_copy_outvotes_is_mended_from_the_log(self) -> None:
        self.restart_with_an_old_page_in_every_database("etcd")
        self.assertEqual(self.records().keys(), {"job 0", "job a", "job c"})

    def test_if_no_log_can_be_replayed_it_is_lost_only_at_the_operators_word(self) -> None:
        no_replay = self.root / "no-replay"
        no_replay.write_text(f"""#!/bin/sh
for word; do case $word in --data-dir=*reader) [ -d "${{word#*=}}/member/snap" ] || exit 1;; esac; done
exec {shutil.which("etcd")} "$@"
""")
        no_replay.chmod(0o700)
        self.restart_with_an_old_page_in_every_database(str(no_replay))
        first = self.machines[0]
        self.assert_stalled(first, "a record is damaged in every copy")
        first.process.ask({"verb": "give_up_on", "machines": [first.name]})
        self.assertEqual(self.records().keys(), {"job 0", "job c"})

    def test_the_sum_follows_the_records_from_one_era_into_the_next(self) -> None:
        self.vouch()
        self.write({"job a": "first"})
        era = self.machines[0].health()["era"]
        self.machines[0].process.ask({"verb": "end_era"})
        wait_until(lambda: self.machines[0].health()["era"] > era, "the era has ended")
        self.machines[1].put("job b")  # as a handover may change the records, unknown to their writer
        self.machines[0].put("job c")
        self.kill_all()
        for machine in self.machines:
            machine.start("resume")
        self.assertEqual(self.records().keys(), {"job 0", "job a", "job b", "job c"})
