"""Disks that other files have filled under a running catalog."""

import shutil
import subprocess
import time
import unittest

from filler import filling
from harness import eventually
from isolation import isolate, shell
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


class FillingDisks(IsolatedCase):
    """Another program takes every block as soon as it is free."""

    def assert_deletes(self, machines: int) -> None:
        self.up_apart(machines, "200m")
        jobs = [self.submit("x" * 20_000) for _ in range(4)]
        for job in jobs:
            self.wait(job)
        with filling(*map(self.folder, self.names)):
            for job in jobs:
                self.assertEqual(self.attempt("delete", "--dir", self.dir, job), (0, "", ""))
            self.assertEqual(self.status()["jobs"], [])
            eventually("their files have gone", lambda: not list(self.dir.glob("machines/*/kept/*/*")))

    def test_jobs_are_deleted_on_one_machine(self) -> None:
        self.assert_deletes(1)

    def test_so_they_are_on_two(self) -> None:
        self.assert_deletes(2)

    def test_so_they_are_in_etcd(self) -> None:
        self.assert_deletes(3)

    def test_one_of_two_machines_is_forgotten_although_the_others_disk_is_full(self) -> None:
        self.up_apart(2, "200m")
        self.wait(job := self.submit())
        (other,) = self.bystanders()
        self.kill_machines(other)
        with filling(*map(self.folder, set(self.names) - {other})):
            for _ in range(2):  # once it is alone, it has no room for a second copy
                self.troth("forget", other)
            eventually("status says so", lambda: "the result lacks a copy" in self.job(job)["note"])
            self.assertEqual(self.troth("result", job), "hello\n")

    def test_the_catalog_opens_after_a_restart_on_nearly_full_disks(self) -> None:
        folders = [self.folder(f"m{index}") for index in range(3)]
        for folder in folders:
            folder.mkdir(parents=True)
            shell(f"mount -t tmpfs -o size=200m disk {folder}")
            self.addCleanup(shell, f"umount --lazy {folder}")
        self.up(3)
        self.wait(job := self.submit())
        self.assertEqual(self.status()["catalog"]["backend"], "etcd")
        self.troth("down")
        for folder in folders:
            ballast = shutil.disk_usage(folder).free - (64 << 10)
            subprocess.run(["fallocate", "--length", str(ballast), folder / "other"], check=True)
            self.succeed("keeper", "--dir", folder, "--detach")
        self.troth("ready", "--machines", 3)
        self.troth("delete", job)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
