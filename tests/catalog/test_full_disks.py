"""Disks that other files have filled under a running catalog."""

import subprocess
import time
import unittest

from isolation import isolate
from test_isolated import IsolatedCase


class FullDisks(IsolatedCase):
    def assert_deletes(self, machines: int, backend: str) -> None:
        self.up_apart(machines, "200m")
        jobs = [self.submit("x" * 20_000) for _ in range(4)]
        for job in jobs:
            self.wait(job)
        self.assertEqual(self.status()["catalog"]["backend"], backend)
        for job in jobs:
            for index in range(30 if job == jobs[0] else 3):  # they also take the room that the keepers free meanwhile
                for name in self.names:
                    other = self.folder(name) / f"other-{job}-{index}"
                    subprocess.run(["cp", "/dev/zero", other], capture_output=True, check=False)
                time.sleep(0.1)
            deletion = self.start("delete", "--dir", self.dir, job)
            self.addCleanup(deletion.communicate)
            self.addCleanup(deletion.kill)
            self.assertEqual(deletion.wait(10), 0)
        self.assertEqual(self.status()["jobs"], [])

    def test_a_job_can_be_deleted_to_make_room_on_a_full_disk(self) -> None:
        self.assert_deletes(1, "file")

    def test_so_it_can_on_two(self) -> None:
        self.assert_deletes(2, "mirror")

    def test_so_it_can_in_etcd(self) -> None:
        self.assert_deletes(3, "etcd")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
