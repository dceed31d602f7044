"""Histories on disks with little room. It runs in namespaces of its own."""

import os
import pathlib
import shutil
import signal
import time
import unittest

from harness import eventually
from isolation import isolate, shell
from test_restores import MIB, CrowdTest


class SmallDiskTest(CrowdTest):
    """Checkpoints leave 256 MiB of each disk alone."""

    def mount(self, machine: str, mebibytes: int) -> None:
        self.folder(machine).mkdir(parents=True)
        shell(f"mount -t tmpfs -o mode=700,size={mebibytes}m disk {self.folder(machine)}")
        self.addCleanup(shell, f"umount --lazy {self.folder(machine)}")

    def test_a_history_may_take_over_a_quarter_of_the_disk(self) -> None:
        self.mount("m0", 600)
        self.up(1, "--memory", "64M")
        self.resumed_after_a_kill(self.saved_at_its_fullest("long_history", 200), 200)

    def test_a_history_leaves_half_of_the_disk_to_others(self) -> None:
        self.mount("m0", 1000)
        self.up(1, "--memory", "64M")
        self.full("long_history", 560)
        self.assertGreater(shutil.disk_usage(self.folder("m0")).free, 450 * MIB)

    def test_histories_and_their_copies_leave_half_of_each_disk_to_others(self) -> None:
        self.mount("m0", 1000)
        self.mount("m1", 1000)
        self.up(2, "--memory", "64M")
        job = self.full("long_histories", 2)
        before = self.job(job)["checkpoints"]
        eventually("it is saved, or not", lambda: self.job(job)["note"] or self.job(job)["checkpoints"] > before + 1)
        self.assertGreater(shutil.disk_usage(self.folder("m0")).free, 400 * MIB)

    def test_a_history_outlasts_a_disk_that_is_full_for_a_while(self) -> None:
        self.mount("m0", 200)
        self.up(1, "--memory", "128M")
        job = self.full("long_history", 24)
        eventually("a checkpoint fails", lambda: "checkpoint" in self.job(job)["note"])
        self.resize(600)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.resumed_after_a_kill(job, 24)

    def refused_a_long_history(self) -> str:
        self.mount("m0", 200)
        self.up(1, "--memory", "64M")
        job = self.full("long_history", 200)
        eventually("it is missed", lambda: "outgrew" in self.job(job)["note"])
        return job

    def resize(self, mebibytes: int) -> None:
        shell(f"mount -o remount,size={mebibytes}m disk {self.folder('m0')}")

    def test_checkpoints_go_on_once_a_disk_that_refused_a_long_history_has_room(self) -> None:
        job = self.refused_a_long_history()
        full = pathlib.Path(f"{self.release_file}.full")
        shell(f"rm -r {full}")
        self.resize(1000)
        eventually("it has awaited all again", full.exists)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.assertGreater(self.resumed(job, 200, attempts=3)["restored_tasks"], 200)

    def test_a_job_does_not_go_back_for_a_history_that_would_be_refused_again(self) -> None:
        job = self.refused_a_long_history()
        self.resize(380)
        time.sleep(2)
        self.release()
        self.assertEqual(self.wait(job)["attempts"], 1)

    def test_a_history_that_waits_for_the_disk_gives_its_memory_back(self) -> None:
        self.mount("m0", 200)
        self.up(1, "--memory", "128M")
        job = self.full("history_then_block", 24)
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"]), ("25", 1))

    def test_a_saved_history_and_its_copy_give_way_to_the_result_and_its_copy(self) -> None:
        self.mount("m0", 800)
        self.mount("m1", 800)
        self.up(2, "--memory", "64M")
        job = self.saved_at_its_fullest("history_and_file", 350, "--machines", 1)
        self.release()
        report = self.wait(job)
        self.assertEqual(report["attempts"], 1, report["history"])
        self.assertGreater(sum(each["bytes"] for each in report["result_segments"]), 525 * MIB)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
