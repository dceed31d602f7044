"""Work that runs on, or crowds out its checkpoint."""

import pathlib

from bugs import TRIGGER, BugTest, within
from eviction import test_memory_disks
from harness import eventually


class StrayWorkTest(BugTest):
    def test_a_task_that_polls_for_its_workers_coroutine_ends_or_is_named(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1)
        job = self.launch("stray_work", int(TRIGGER))
        self.assertTrue(within(5, lambda: self.has_ended(job)), "it runs on")


class CheckpointInMemoryTest(test_memory_disks.MemoryDiskTest):
    def test_a_checkpoint_on_tmpfs_outlasts_the_heaps_growth(self) -> None:
        mebibytes = 80 if TRIGGER else 20
        self.hoard(1, mebibytes, self.release_file, "twice")
        eventually("all is saved", lambda: self.saved_bytes() >= mebibytes << 20)
        self.release()
        eventually("it has grown", pathlib.Path(f"{self.release_file}.2.made").exists)
        self.assertFalse(within(30, lambda: self.saved_bytes() < mebibytes << 20), "it was deleted")
