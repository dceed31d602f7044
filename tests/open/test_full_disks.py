"""Checkpoints beside one full disk."""

import os
import time

from harness import BIN, ClusterTest, eventually
from isolation import shell

ISOLATED = True


class FullDiskTest(ClusterTest):
    def test_checkpoints_go_on_without_the_one_machine_whose_disk_has_filled(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        self.up(3)
        folder = self.folder("m2") / "checkpoints"
        shell(f"mount -t tmpfs -o mode=700,size=400m disk {folder}")
        self.addCleanup(shell, f"umount --lazy {folder}")
        job = self.troth("submit", "--", BIN.parent / "tests/churner").strip()
        self.await_checkpoint(job)
        with (folder / ".ballast").open("wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, 200 << 20)
        eventually("a cut has failed", lambda: "m2 cannot save" in self.job(job)["note"])
        before = self.job(job)["checkpoints"]
        time.sleep(30)
        self.assertGreater(self.job(job)["checkpoints"], before + 1, "checkpoints have stopped")
