"""Checkpoints on disks whose reads or writes fail for a while."""

import subprocess
import unittest

from disk_cases import DiskCase
from faulty_disk import MIB, enter_own_mounts
from harness import PATIENCE_SECONDS, eventually


class WriteErrorTest(DiskCase):
    def test_a_copy_that_has_not_reached_its_disk_does_not_count(self) -> None:
        self.up(2)
        disks = {name: self.disk_for_checkpoints(name) for name in ("m0", "m1")}
        (gate := self.scratch / "gate").touch()
        job = self.submit_held("--checkpoint-bytes", 4 * MIB, "--stops-saving-while", gate, options=("--machines", 1))
        saver = eventually("it runs", lambda: next(each for each in self.status()["machines"] if each["node_pids"]))
        (partner,) = (disk for name, disk in disks.items() if name != saver["name"])
        partner.set(least_failing_write=MIB // 16)
        gate.unlink()
        eventually("a cut has ended", lambda: (report := self.job(job))["checkpoints"] or report["note"])
        subprocess.run(["sync", "-f", partner.folder], capture_output=True)  # as the kernel soon would
        partner.set()
        self.await_checkpoint(job)
        self.troth("down")
        partner.drop_cache()
        (own,) = disks[saver["name"]].folder.glob(f"{job}/files/*.values")
        self.assertTrue((partner.folder / job / "files" / own.name).read_bytes() == own.read_bytes())


class ReadErrorTest(DiskCase):
    unreadable = "files"

    def test_a_driver_keeps_its_remotes_while_their_only_copy_cannot_be_read(self) -> None:
        self.up()
        disk = self.disk_for_checkpoints("m0")
        job = self.drive(4 * MIB)
        for _ in range(2):
            self.await_checkpoint(job)
        self.troth("hold", job)
        eventually("its nodes have gone", lambda: not self.machine("m0")["node_pids"])
        disk.set(fails_reads=True)
        disk.drop_cache(f"{job}/{self.unreadable}")
        self.troth("resume", job)
        answer = self.say("check")
        attempts = self.await_waiting(job, "the job waits until it can be", answer)["attempts"]

        def count_tries() -> int:
            return (self.folder("m0") / "keeper.log").read_text().count("its checkpoint lacks a copy")

        tries = count_tries()
        eventually("it has been tried twice more", lambda: count_tries() >= tries + 2)
        self.assertEqual(self.job(job)["attempts"], attempts)
        disk.set()
        self.assertEqual(answer.result(PATIENCE_SECONDS), "right\n")


class IndexErrorTest(ReadErrorTest):
    unreadable = "parts"


if __name__ == "__main__":
    enter_own_mounts()
    unittest.main(verbosity=2)
