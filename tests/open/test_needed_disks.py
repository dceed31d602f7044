"""A machine whose disk is slow, but which a job needs."""

import time

from faulty_disk import FaultyDisk, enter_own_mounts
from harness import BIN, ClusterTest, eventually

BUILT = BIN.parent / "tests"


def setUpModule() -> None:
    enter_own_mounts()


class NeededDiskTest(ClusterTest):
    def mount(self, name: str, inner: str = ".") -> FaultyDisk:
        disk = FaultyDisk(BUILT / "platter", self.folder(name) / inner)
        self.addCleanup(disk.close)
        self.addCleanup(self.clean_up)
        return disk

    def test_a_slow_machine_that_a_job_needs_does_not_coordinate(self) -> None:
        self.up(3)
        slow = self.status()["coordinator"]
        disk = self.mount(slow, "checkpoints")
        self.await_checkpoint(self.submit_held(options=("--machines", "3:3")))
        disk.set(flush_seconds=1.5)
        eventually("it is named", lambda: self.machine(slow)["fault"])
        time.sleep(10)
        self.assertNotEqual(self.status()["coordinator"], slow, "the slow machine still coordinates")
