"""Clusters that are large or old."""

import os
import pathlib

from bugs import TRIGGER, BugTest, within
from harness import eventually
from isolation import shell

ISOLATED = True


class SizeTest(BugTest):
    def setUp(self) -> None:
        super().setUp()
        shell(f"mount -t tmpfs -o mode=700,size=6g,nr_inodes=4m quick {self.scratch}")
        self.addCleanup(shell, f"umount --lazy {self.scratch}")
        (self.scratch / "tmp").mkdir()

    def assert_deletes(self, job: str) -> None:
        self.troth("delete", job)
        has_gone = within(10, lambda: not list(self.dir.glob(f"machines/*/kept/*/{job}.*")))
        self.assertTrue(has_gone, "the deleted job's files stay")

    def test_a_machine_that_returns_drops_very_many_old_copies(self) -> None:
        def kept(name: str) -> int:
            return sum(len(os.listdir(folder)) for folder in self.folder(name).glob("kept/*"))

        self.up(3, "--memory", "2G")
        jobs = [self.launch("pen_pal", "flood", 100_000 if TRIGGER else 1000, 10) for _ in range(4)]
        for job in jobs:
            self.assertEqual(self.begin("wait", job).wait(), 0)
        away = max({"m0", "m1", "m2"} - {self.status()["coordinator"]}, key=kept)
        self.kill_machines(away)
        eventually("it is missed", lambda: self.machine(away)["state"] == "down")
        for job in jobs:
            self.assertTrue(any(within(60, lambda: self.job(job)["mail_is_safe"]) for _ in range(15)))
        self.troth("up")
        self.assertTrue(within(70, lambda: kept(away) < 100), "its old copies stay")

    def test_a_job_costs_no_more_for_the_files_of_an_ended_one(self) -> None:
        def traffic() -> int:
            return int(pathlib.Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])

        self.up(2)
        self.assertEqual(self.begin("wait", self.launch("pen_pal", "flood", 8000 if TRIGGER else 10, 10)).wait(), 0)
        before = traffic()
        for _ in range(3):
            self.troth("delete", self.wait(self.submit())["id"])
        self.assertFalse(within(10, lambda: traffic() - before > 1 << 20), "every file is listed again")
