"""Checkpoints on a disk with little more room than the manual asks for."""

import os
import re
import unittest

from disk_cases import DiskCase
from faulty_disk import MIB, FaultyDisk, enter_own_mounts
from harness import eventually

SPARE_MIB = 256
LIVE_MIB = 40


def free_mib(disk: FaultyDisk) -> float:
    room = os.statvfs(disk.folder)
    return room.f_bavail * room.f_frsize / MIB - SPARE_MIB


class RoomTest(DiskCase):
    def up_with_room(self, mib: float) -> FaultyDisk:
        self.up()
        disk = self.disk_for_checkpoints("m0")
        with (disk.folder / ".ballast").open("wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, int((free_mib(disk) - mib) * MIB))
        return disk

    def test_dead_records_leave_room_for_a_checkpoint_that_is_all_new(self) -> None:
        disk = self.up_with_room(2.2 * LIVE_MIB)
        job = self.drive(8, TROTH_CHECKPOINT_MS=1000)
        for fifths in (5, 3, 5):
            self.assertEqual(self.ask(f"renew {LIVE_MIB} {fifths}"), "right")
            for _ in range(2):
                self.await_checkpoint(job)
            eventually("another would fit whole", lambda: free_mib(disk) > 1.02 * LIVE_MIB)
        self.assertEqual(self.job(job)["note"], "")
        os.kill(self.node_pid("m0"), 9)
        self.assertEqual(self.ask(f"renew {LIVE_MIB} 0"), "right")

    def test_a_job_whose_checkpoints_have_stopped_says_how_much_work_is_at_risk(self) -> None:
        disk = self.up_with_room(LIVE_MIB / 2)
        job = self.drive(LIVE_MIB * MIB)
        at_risk = re.compile(r"m0 cannot save .*No space.*; a failure would now repeat ([2-9]|\d\d+) s of work")
        eventually("it says so", lambda: at_risk.fullmatch(self.job(job)["note"]))
        (disk.folder / ".ballast").unlink()
        self.await_checkpoint(job)
        eventually("the note has gone", lambda: not self.job(job)["note"])


if __name__ == "__main__":
    enter_own_mounts()
    unittest.main(verbosity=2)
