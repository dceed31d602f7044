"""One machine's disk hangs, slows down or keeps failing, and the others go on."""

import unittest
from typing import Any

from disk_cases import BUILT, DiskCase
from faulty_disk import MIB, FaultyDisk, enter_own_mounts
from harness import eventually

SLOW = "its disk is far slower than those of other machines"


class SlowDiskCase(DiskCase):
    def setUp(self) -> None:
        """Three machines, each with all of its folder on a disk of its own."""
        super().setUp()
        self.dir.mkdir(mode=0o700)
        self.disks = {name: FaultyDisk(BUILT / "platter", self.folder(name)) for name in ("m0", "m1", "m2")}
        for disk in self.disks.values():
            self.addCleanup(disk.close)
        self.addCleanup(self.clean_up)
        self.up(3)
        self.coordinator = self.status()["coordinator"]
        self.other = next(name for name in self.disks if name != self.coordinator)

    def submit_saver(self, *options: object) -> str:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        job = self.troth("submit", *options, "--", BUILT / "churner").strip()
        self.await_checkpoint(job)
        return job

    def await_machine(self, name: str, state: str, fault: str) -> None:
        def matches(machine: Any) -> bool:
            return (machine["state"], machine["fault"]) == (state, fault)

        eventually(f"{name} is {state}, with '{fault}'", lambda: matches(self.machine(name)))


class HungTest(SlowDiskCase):
    def test_a_driver_and_a_new_job_go_on_beside_a_coordinator_whose_disk_hangs(self) -> None:
        job = self.drive(4 * MIB)
        self.await_checkpoint(job)
        self.disks[self.coordinator].set(hangs=True)
        eventually("another coordinates", lambda: self.status()["coordinator"] not in ("", None, self.coordinator))
        self.await_machine(self.coordinator, "down", "its disk does not answer")
        self.await_checkpoint(job)
        self.assertEqual(self.ask("check"), "right")
        self.wait(self.submit(options=("--priority", 1)))
        self.disks[self.coordinator].set()
        self.await_machine(self.coordinator, "up", "")


class SlowTest(SlowDiskCase):
    def test_checkpoints_go_on_without_a_slow_disk_until_it_is_well(self) -> None:
        job = self.submit_saver()
        self.disks[self.other].set(mib_a_second=0.2)
        self.await_machine(self.other, "down", SLOW)
        self.await_checkpoint(job, attempt=2)
        self.disks[self.other].set()
        self.await_machine(self.other, "up", "")


class SlowFlushTest(SlowDiskCase):
    def test_an_idle_coordinator_whose_flushes_are_slow_is_replaced(self) -> None:
        self.disks[self.coordinator].set(flush_seconds=1.5)
        self.await_machine(self.coordinator, "down", SLOW)
        self.wait(self.submit())
        self.assertNotEqual(self.status()["coordinator"], self.coordinator)


class FailingTest(SlowDiskCase):
    def test_checkpoints_go_on_without_a_disk_whose_large_writes_keep_failing(self) -> None:
        job = self.submit_saver()
        self.disks[self.other].set(least_failing_write=MIB // 2)
        self.await_machine(self.other, "down", "writes to its disk keep failing")
        self.await_checkpoint(job, attempt=2)


class NeededTest(SlowDiskCase):
    def test_a_slow_machine_is_named_and_stays_while_a_job_needs_it(self) -> None:
        job = self.submit_saver("--machines", "3:3")
        attempts = self.job(job)["attempts"]
        self.disks[self.other].set(flush_seconds=1)
        self.await_machine(self.other, "up", SLOW)
        self.await_checkpoint(job)
        self.assertEqual(self.job(job)["attempts"], attempts)
        self.troth("cancel", job)
        self.await_machine(self.other, "down", SLOW)


class QueuedTest(SlowDiskCase):
    def test_a_running_job_leaves_a_slow_machine_that_a_queued_one_needs(self) -> None:
        job = self.submit_saver()
        self.submit(options=("--machines", "3:3", "--priority", -1))
        self.disks[self.other].set(mib_a_second=0.2)
        eventually("it runs on two", lambda: self.job(job).get("machines") == 2)
        self.await_checkpoint(job, attempt=2)
        self.await_machine(self.other, "up", SLOW)


class RetiringTest(SlowDiskCase):
    def test_a_machine_that_has_been_left_out_can_be_retired(self) -> None:
        job = self.submit_saver()
        self.disks[self.other].set(mib_a_second=2)
        self.await_machine(self.other, "down", SLOW)
        self.troth("retire", self.other)
        self.assertNotIn(self.other, [machine["name"] for machine in self.status()["machines"]])
        self.await_checkpoint(job, attempt=2)


class AllSlowTest(SlowDiskCase):
    def test_none_is_left_out_when_all_disks_are_slow(self) -> None:
        job = self.submit_saver()
        for disk in self.disks.values():
            disk.set(mib_a_second=0.2)

        def logs() -> list[str]:
            return [(self.folder(name) / "keeper.log").read_text() for name in self.disks]

        eventually("each has been judged", lambda: all("the disk of" in log for log in logs()))
        for log in logs():
            self.assertIn("is slow, but so are those of other machines", log)
            self.assertNotIn("is far behind", log)
        for disk in self.disks.values():
            disk.set()
        self.await_checkpoint(job)


if __name__ == "__main__":
    enter_own_mounts()
    unittest.main(verbosity=2)
