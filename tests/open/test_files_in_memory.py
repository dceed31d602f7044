"""Files on tmpfs that no budget counts."""

import pathlib

from bugs import TRIGGER
from eviction import test_memory_disks
from harness import eventually

MIB = test_memory_disks.MIB


class FileInMemoryTest(test_memory_disks.MemoryDiskTest):
    def test_another_jobs_checkpoint_is_no_room_for_a_job(self) -> None:
        self.troth("hold" if TRIGGER else "cancel", self.hoard(1, 100, self.release_file))
        eventually("its files are settled", lambda: (self.saved_bytes() >= 100 * MIB) == TRIGGER)
        job = self.troth("submit", "--", test_memory_disks.PROGRAM, 170, self.scratch / "shut").strip()
        made = pathlib.Path(f"{self.scratch}/shut.made")
        eventually("it has grown or failed", lambda: made.exists() or self.job(job)["state"] == "failed")
        self.assertLess(170 * MIB * made.exists() + self.saved_bytes(), 256 * MIB, "they exceed the machine")
