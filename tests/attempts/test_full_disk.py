"""A disk that takes no more files although it has free bytes. It runs in namespaces of its own."""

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


if __name__ == "__main__":
    isolate()
    unittest.main()
