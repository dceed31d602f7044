"""A checkpoint makes room for its own job's result, and for nothing else."""

import os
import shutil
import unittest

from isolation import isolate
from test_isolated import IsolatedCase


class RoomTest(IsolatedCase):
    def test_a_message_that_finds_the_disks_full_deletes_no_checkpoint(self) -> None:
        self.up_apart(3, disk="400m")
        job = self.submit_held()
        self.await_checkpoint(job)
        self.troth("hold", job)
        fillers = [self.folder(name) / "filler" for name in self.bystanders()]
        for filler in fillers:
            with filler.open("wb") as stream:
                os.posix_fallocate(stream.fileno(), 0, shutil.disk_usage(filler).free - (25 << 20))
        self.assert_refused("the disk is full", "send", "--dir", self.dir, "--timeout", 1, job, "note", os.devnull)
        for filler in fillers:
            filler.unlink()
            self.assertTrue(list(filler.parent.glob(f"checkpoints/{job}/files/*")))
        self.troth("resume", job)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
