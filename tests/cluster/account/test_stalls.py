"""Machines that go while the catalog or a disk is in trouble."""

import os
import pathlib
import shutil
import signal

from giving_way.test_giving_way import LONG_GRACE, RaceCase
from harness import eventually


class StallTest(RaceCase):
    def keeper_of(self, name: str) -> int:
        words = {b"keeper", bytes(self.folder(name))}
        lines = {pid: pathlib.Path(f"/proc/{pid}/cmdline") for pid in self.processes()}
        return eventually("it runs", lambda: next(
            pid for pid, line in lines.items() if line.exists() and words <= set(line.read_bytes().split(b"\0"))))

    def test_a_keeper_with_files_outwaits_the_absence_of_a_coordinator(self) -> None:
        self.up(3, *LONG_GRACE)
        report = self.wait(self.submit(options=("--machines", 1)))
        self.assert_outwaits_the_absence(report["result_copies"][0]["machine"])

    def test_so_does_a_holder_of_the_catalog_that_has_none(self) -> None:
        self.up(3, *LONG_GRACE)
        self.assert_outwaits_the_absence(self.settle()["catalog"]["holders"][-1])
        self.wait(self.submit())

    def assert_outwaits_the_absence(self, holder: str) -> None:
        self.add("empty")
        self.settle()
        self.troth("down")
        keepers = []
        for name in (holder, "empty"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
            keepers.append(self.keeper_of(name))
        for keeper in keepers:
            os.kill(keeper, signal.SIGTERM)
        eventually("the one with no files has given up", lambda: keepers[1] not in self.processes())
        for name in {"m0", "m1", "m2", "empty"} - {holder}:
            self.succeed("keeper", "--dir", self.folder(name), "--detach")
        eventually("the holder has stopped", lambda: keepers[0] not in self.processes())
        self.assertIn("the cluster has let it go", (self.folder(holder) / "keeper.log").read_text())

    def test_a_machine_that_cannot_note_deletions_holds_up_no_other(self) -> None:
        self.up(3)
        held = self.submit_held()
        self.troth("hold", held)
        stuck, other = (copy["machine"] for copy in self.job(held)["input_copies"])
        eventually("it has a note", (note := self.folder(stuck) / "deleted").exists)
        note.unlink()
        note.mkdir()
        self.troth("delete", self.wait(self.submit())["id"])
        self.troth("down")
        self.troth("up")
        self.troth("send", held, "note", os.devnull)
        self.troth("retire", "--timeout", 60, other)

    def test_forget_finds_the_other_holder_at_its_new_address(self) -> None:
        self.up(3)
        report = self.wait(self.submit())
        lost, holder = (copy["machine"] for copy in report["result_copies"])
        (asked,) = set(self.names()) - {lost, holder}
        self.settle()
        self.troth("down")
        shutil.rmtree(self.folder(lost))
        first, second = (f"127.0.0.1:{self.reserve_port()}" for _ in range(2))
        self.succeed("keeper", "--dir", self.folder(asked), "--detach", "--listen", first)
        self.succeed("keeper", "--dir", self.folder(holder), "--detach", "--listen", second, "--join", first)
        self.troth("forget", "--connect", first, "--unheard", lost)
        self.assertEqual(self.troth("result", report["id"]), "hello\n")

    def test_a_machine_retires_although_a_result_has_lost_both_copies(self) -> None:
        self.up(2)
        report = self.wait(self.submit())
        for copy in report["result_copies"]:
            os.remove(copy["path"])
        eventually("the loss is seen", lambda: "lacks" in self.job(report["id"])["note"])
        self.troth("retire", "m1")
        self.wait(self.submit())

    def test_a_misspelt_name_is_refused_while_the_catalog_is_stalled(self) -> None:
        self.up(2)
        self.kill_machines("m1")
        eventually("it is stalled", lambda: self.status()["problem"])
        self.assert_refused("there is no machine 1", "forget", "--dir", self.dir, "m1", "1")

    def test_a_machine_that_crashes_before_a_killed_retire_is_repeated_is_not_called_retired(self) -> None:
        self.up(4)
        addresses = [self.machine(name)["address"] for name in ("m3", "m0", "m1", "m2")]
        # As a command leaves it that is killed just before it stops the keeper.
        (self.dir / "retiring-m3").write_text("\n".join(addresses) + "\n")
        self.kill_machines("m3")
        self.assert_refused("m3 is down", "retire", "--dir", self.dir, "m3")
