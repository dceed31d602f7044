"""Disks with little room or few inodes. It runs in namespaces of its own."""

import os
import unittest

from harness import eventually
from isolation import isolate, shell
from test_attempts import ErrandTest


class FullDiskTest(ErrandTest):
    def test_a_result_that_finds_no_inode_is_the_machines_trouble_and_not_the_jobs(self) -> None:
        self.up()
        work = self.folder("m0") / "work"
        shell(f"mount -t tmpfs -o size=600m,nr_inodes=100 disk {work}")
        self.addCleanup(shell, f"umount --lazy {work}")
        job = self.errand("many-files", 200)
        eventually("it has tried twice", lambda: self.job(job)["attempts"] > 2)
        reasons = [attempt["ended_because"] for attempt in self.job(job)["history"][:2]]
        self.assertTrue(all(each.startswith("on m0, cannot write the result") for each in reasons), reasons)
        shell(f"mount -o remount,nr_inodes=1000 disk {work}")
        self.assertEqual(self.wait(job)["result_files"], 200)

    def up_on_small_disk(self, options: str) -> None:
        self.folder("m0").mkdir(parents=True)
        shell(f"mount -t tmpfs -o mode=700,{options} disk {self.folder('m0')}")
        self.addCleanup(shell, f"umount --lazy {self.folder('m0')}")
        self.up(2)

    def test_a_result_needs_its_room_only_once(self) -> None:
        self.up_on_small_disk("size=200m")
        report = self.wait(self.errand("mebibytes", 120, options=("--no-checkpoints",)))
        self.assertEqual(report["attempts"], 1)

    def test_jobs_leave_the_catalog_some_inodes(self) -> None:
        self.up_on_small_disk("size=600m,nr_inodes=200")
        first = self.submit()
        self.wait(first)
        self.await_checkpoint(job := self.submit_held())
        self.troth("hold", job)
        for number in range(os.statvfs(self.folder("m0")).f_favail - 40):
            (self.folder("m0") / f"clutter-{number}").touch()
        self.assert_refused("no inodes to spare", "submit", "--dir", self.dir, "--timeout", 5, *self.scripted())
        self.release()
        self.troth("resume", job)
        eventually("m0 refuses", lambda: "no inodes to spare" in str(self.job(job)))
        self.troth("delete", first)
        for clutter in self.folder("m0").glob("clutter-*"):
            clutter.unlink()
        self.wait(job)


if __name__ == "__main__":
    isolate()
    unittest.main()
