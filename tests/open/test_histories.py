"""A coroutine can be saved only as all that it has awaited."""

import os
import signal
import time

from harness import BIN, ClusterTest, eventually
from isolation import shell

ISOLATED = True


class HistoryTest(ClusterTest):
    def test_checkpoints_go_on_once_a_disk_has_only_just_enough_room_for_a_refused_history(self) -> None:
        self.folder("m0").mkdir(parents=True)
        shell(f"mount -t tmpfs -o mode=700,size=200m disk {self.folder('m0')}")
        self.addCleanup(shell, f"umount --lazy {self.folder('m0')}")
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.up(1, "--memory", "64M")
        job = self.troth("submit", "--", BIN.parent / "tests/crowds", "long_history", self.release_file, 200).strip()
        eventually("it has awaited all", self.release_file.with_name(f"{self.release_file.name}.full").exists)
        shell(f"mount -o remount,size=650m disk {self.folder('m0')}")
        before = self.job(job)["checkpoints"]
        time.sleep(5)
        # One may have been under way.
        self.assertGreater(self.job(job)["checkpoints"], before + 1, "checkpoints have stopped")

    def test_small_rows_that_a_coroutine_made_kept_and_passed_on_are_restored_once(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.up(1, "--memory", "64M")
        job = self.troth("submit", "--", BIN.parent / "tests/crowds", "own_rows", self.release_file, 23).strip()
        eventually("it has passed them on", self.release_file.with_name(f"{self.release_file.name}.full").exists)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0, "it started again from its root")
