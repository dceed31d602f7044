"""Every kind of row in the account, against every way in which a machine goes, and the upkeep of its disk."""

import functools
import os
import pathlib
import re
import shutil
import signal
import unittest
from typing import Callable, NamedTuple

from giving_way.test_giving_way import LONG_GRACE
from harness import BIN, PATIENCE_SECONDS, decay, eventually
from isolation import isolate, shell
from large_data.striped import STRIPES, StripedCase
from lives.test_set_aside import SetAsideCase
from mail.test_mail import PEN_PAL, MailCase
from test_checkpoints import ChainCase

ACCOUNT = pathlib.Path(__file__).resolve().parents[3] / "src/keeper/coordinator/machines/account.hpp"
OLD = ("m0", "m1", "m2")


class Stocked(ChainCase, SetAsideCase, MailCase):
    """Each `keep` method leaves one kind of thing on the machines, and returns how to show that it is whole."""

    def keep_set_aside(self) -> Callable[[], None]:
        catalogs = [f"{name}/catalog" for name in self.names()]
        self.back_up(*catalogs)
        self.troth("up")
        name = self.finish("aside", "monday")
        self.restore(*catalogs)
        self.troth("up")
        return lambda: self.assertEqual(self.troth("result", name), "monday\n")

    def keep_result(self) -> Callable[[], None]:
        striped = StripedCase()
        vars(striped).update(scratch=self.scratch, dir=self.dir, environment=self.environment)
        self.assertTrue(striped.write("--machines", 1)["result_segments"])
        return striped.assert_fetched_right

    def keep_letters(self) -> Callable[[], None]:
        self.troth("submit", "--id", "letters", "--machines", 1, "--", PEN_PAL, "echo")
        self.talk("letters", 2)
        return self.hold("letters", lambda: self.assert_echoed("letters"))

    def keep_inputs(self) -> Callable[[], None]:
        (self.scratch / "mesh").write_text("figures")
        self.submit_held("mesh", options=("--id", "inputs"))
        return self.hold("inputs", lambda: self.assertEqual(self.wait("inputs")["result_files"], 1))

    def keep_start(self) -> Callable[[], None]:
        for name in ("m0", "m5"):
            (self.scratch / name).touch()
        self.troth("submit", "--id", "start", "--machines", 1, "--", BIN.parent / "tests/licensed", self.scratch)
        self.await_running("start", 1)
        check = self.hold("start", lambda: self.assertEqual(self.wait("start")["result"], "0"))
        self.troth("send", "start", "end", os.devnull)
        return check

    def keep_work(self, job: str, count: int, *words: str, held: bool) -> Callable[[], None]:
        source = ("--input", "x=@a/stripes") * ("reads" in words)
        self.chains(job, count, *words, options=("--machines", count, "--env", "TROTH_CHECKPOINT_MS=300", *source))
        self.await_checkpoint(job)
        check = functools.partial(self.assert_none_began_again, job)
        return self.hold(job, check) if held else check

    def keep_cluster(self) -> Callable[[], None]:
        return lambda: self.assertEqual(self.wait(self.submit(options=("--machines", 1)))["result"], "hello")

    def hold(self, job: str, check: Callable[[], None]) -> Callable[[], None]:
        def resume_and_check() -> None:
            self.troth("resume", job)
            check()

        self.troth("hold", job)
        return resume_and_check

    def cross(self, operation: Callable[[], None], holders: int = len(OLD)) -> None:
        self.up(holders, *LONG_GRACE)
        checks = {}
        for name, kind in KINDS.items():
            if name == "attempt":
                self.troth("up", "--machines", len(OLD))
            checks[name] = kind.keep(self)
        self.troth("up", "--machines", 2 * len(OLD))
        self.settle()
        operation()
        self.release()
        for name, check in checks.items():
            with self.subTest(name):
                check()


class Kind(NamedTuple):
    keep: Callable[[Stocked], Callable[[], None]]
    files: str = ""  # in a machine's folder, if it outlasts its processes
    start: bytes = b""  # by which those are told from the other files of their job

    def files_in(self, folder: pathlib.Path) -> dict[pathlib.Path, bytes]:
        matched = {file: file.read_bytes() for file in folder.glob(self.files)}
        found = {file: contents for file, contents in matched.items() if contents and contents.startswith(self.start)}
        assert found, f"{folder} has no {self.files}"
        return found


# In the order in which they are made, since the last two take every machine.
KINDS = {
    "set_aside": Kind(Stocked.keep_set_aside, "kept/*/aside.*", b"{"),
    "result": Kind(Stocked.keep_result, "kept/*/a.*"),
    "letters": Kind(Stocked.keep_letters, "kept/*/letters.*", b"{"),
    "inputs": Kind(Stocked.keep_inputs, "kept/*/inputs.*", b"figures"),
    "start": Kind(Stocked.keep_start),
    "checkpoint": Kind(lambda case: case.keep_work("saved", 1, held=True), "checkpoints/saved/files/*"),
    "group_checkpoint": Kind(lambda case: case.keep_work("held", 2, "groups", held=True), "checkpoints/held%*/files/*"),
    "cluster": Kind(Stocked.keep_cluster),
    "attempt": Kind(lambda case: case.keep_work("runs", 1, "reads", held=False)),  # the result, in place
    "group": Kind(lambda case: case.keep_work("groups", 2, "groups", held=False)),
}


class MoveTest(Stocked):
    def test_retire(self) -> None:
        def retire() -> None:
            self.troth("retire", "--timeout", PATIENCE_SECONDS, *OLD)
            self.wipe(*OLD)

        self.cross(retire)

    def test_drain(self) -> None:
        def drain() -> None:
            self.give_notice(*OLD)
            self.wipe(*OLD)

        self.cross(drain)

    def test_halt(self) -> None:
        def halt() -> None:
            self.give_notice(*self.names())
            self.troth("up")

        self.cross(halt)


class LossTest(Stocked):
    def test_unheard(self) -> None:
        """A machine that cannot say what it keeps may have any kind, so none goes until it can."""
        self.up(4, *LONG_GRACE)
        self.wait(self.submit())
        silent = next(name for name in self.on_disks("kept/node0/*") if name != self.settle()["coordinator"])
        self.kill_machines(silent)
        os.mkfifo(self.folder(silent) / "kept/node0" / f"slow.{'0' * 32}")
        self.troth("up")
        retire = ("retire", "--dir", self.dir, "--timeout", 3, silent)
        self.assert_refused("is not yet retired", *retire)
        eventually("retire says why", lambda: "being asked what they keep" in self.attempt(*retire)[2])
        os.kill(self.machine(silent)["keeper_pid"], signal.SIGTERM)
        eventually("so does a drain", lambda: "being asked what they keep" in str(self.machine(silent)["draining"]))

    def test_drop(self) -> None:
        def replace_one_by_one() -> None:
            for name in OLD:
                self.settle()
                self.kill_machines(name)
                self.wipe(name)
                eventually("it is down", lambda: self.machine(name)["state"] == "down")
                self.add(f"new-{name}")
                eventually("it has left the list", lambda: self.status()["coordinator"] and name not in self.names())
                for job in ("runs", "groups"):
                    self.await_steps(job)
                    self.await_checkpoint(job)

        self.cross(replace_one_by_one)

    def test_forget(self) -> None:
        """One of two holders dies, and the other's copies turn out to be damaged. Each kind must object."""
        self.up(2)
        on_disk = [kind for kind in KINDS.values() if kind.files]
        checks = [kind.keep(self) for kind in on_disk]
        self.troth("up", "--machines", 3)
        self.settle()
        eventually("it is listed", lambda: self.status()["set_aside"])
        damaged = self.status()["coordinator"]
        (sound,) = {"m0", "m1"} - {damaged}
        for kind in on_disk:
            for file in kind.files_in(self.folder(damaged)):
                decay(file)
        self.kill_machines(sound)
        eventually("it is down", lambda: self.machine(sound)["state"] == "down")
        self.assert_refused(f"of {len(on_disk)} jobs", "forget", "--dir", self.dir, sound)
        self.troth("up")
        self.troth("retire", sound)
        self.wipe(sound)
        self.release()
        for check in checks:
            check()


class UpkeepTest(Stocked):
    def test_scrub(self) -> None:
        """One copy of each kind is damaged. The other's machine may go only once that has been mended."""

        def damage() -> None:
            sound = {}
            for kind in filter(lambda kind: kind.files, KINDS.values()):
                sound.update(kind.files_in(self.folder("m0")))
            for file in sound:
                decay(file)
            kept = {file.name: contents for file, contents in sound.items() if file.match("kept/*/*")}
            for file in sound:
                os.utime(file)
            for name, contents in kept.items():
                eventually("it is mended", lambda: self.contents_of(name) == [contents] * 2)
            self.troth("retire", "--timeout", PATIENCE_SECONDS, *OLD[1:])
            self.wipe(*OLD[1:])

        self.cross(damage, 2)

    def contents_of(self, name: str) -> list[bytes]:
        return [file.read_bytes() for file in self.dir.glob(f"machines/*/kept/*/{name}")]

    def test_make_room(self) -> None:
        def offer_too_much() -> None:
            shell(f"mount -o remount,size={shutil.disk_usage(self.dir).used + (700 << 20)} disk {self.dir}")
            job = self.troth("submit", "--machines", 1, "--", STRIPES, "write", 260).strip()
            eventually("its second copy does not fit", lambda: "the disk is full" in self.job(job)["waiting"])
            self.troth("cancel", job)
            shell(f"mount -o remount,size=8g disk {self.dir}")

        self.dir.mkdir()
        shell(f"mount -t tmpfs -o mode=700,size=8g disk {self.dir}")
        self.addCleanup(shell, f"umount --lazy {self.dir}")
        self.cross(offer_too_much)


class DomainTest(Stocked):
    def test_the_last_copy_in_a_failure_domain_stays_while_its_neighbour_is_away(self) -> None:
        self.up(6, "--failure-domains", 2)
        labels = {each["name"]: each["failure_domain"] for each in self.settle()["machines"]}
        voters = [labels[name] for name in self.status()["catalog"]["holders"]]
        rack = {name for name, label in labels.items() if label == min(set(labels.values()), key=voters.count)}
        done = self.wait(self.submit())
        (holder,) = rack & {copy["machine"] for copy in done["result_copies"]}
        for name in rack - {holder}:
            self.kill_machines(name)
            eventually("it is left behind", lambda: name not in self.settle()["catalog"]["holders"])

        def is_told() -> bool:
            status, _, errors = self.attempt("retire", "--dir", self.dir, "--timeout", 3, holder)
            self.assertEqual(status, 1)
            return "in one failure domain while" in errors

        eventually("retire says why", is_told)
        self.troth("up")
        self.troth("retire", "--timeout", PATIENCE_SECONDS, holder)
        self.assertTrue(rack - {holder} & set(self.on_disks(f"kept/*/*.{done['result_blob']['hash']}")))


class TableTest(unittest.TestCase):
    def enumerators(self, name: str) -> set[str]:
        code = re.sub("//.*", "", ACCOUNT.read_text())
        return set(re.findall(r"\w+", code.split(f"enum class {name}")[1].split("{")[1].split("}")[0]))

    def test_every_kind_has_an_entry(self) -> None:
        self.assertEqual(self.enumerators("Kind"), {*KINDS, "marked", "unheard"})  # test_last_words.py has the first

    def test_every_way_of_going_has_a_test(self) -> None:
        tests = {*vars(MoveTest), *vars(LossTest)}
        self.assertLessEqual({f"test_{name}" for name in self.enumerators("Parting")}, tests)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
