"""Checkpoints with too few copies, and a catalog with too little room."""

import secrets
import shutil

from bugs import TRIGGER, within
from filler import filling
from harness import eventually
from isolation import shell
from programs import ProgramTest
from test_isolated import IsolatedCase

ISOLATED = True


class FullDiskTest(IsolatedCase):
    def test_a_job_is_deleted_on_a_disk_that_filled_as_large_jobs_were_accepted(self) -> None:
        self.up()
        self.wait(job := self.submit())
        self.troth("down")
        # With a disk of its own, the catalog is full although each job's files have just found room.
        catalog = self.folder("m0") / "catalog"
        shutil.copytree(catalog, self.scratch / "catalog")
        shell(f"mount -t tmpfs -o mode=700,size=64m disk {catalog}")
        self.addCleanup(shell, f"umount --lazy {catalog}")
        shutil.copytree(self.scratch / "catalog", catalog, dirs_exist_ok=True)
        self.troth("up")
        with filling(catalog):
            for _ in range(16 * TRIGGER):
                words = (secrets.token_urlsafe(90_000) for _ in range(2))
                submission = self.start("submit", "--dir", self.dir, *self.scripted(*words))
                eventually("it ends or stalls", lambda: submission.poll() is not None or self.status()["problem"])
            deletion = self.start("delete", "--dir", self.dir, job)
            self.assertTrue(within(10, lambda: deletion.poll() == 0), "the deletion waits for room")


class CrowdTest(ProgramTest):
    def test_a_group_of_one_machine_among_65_has_three_copies(self) -> None:
        self.assert_passes("group_plan_test", "GroupPlan.DISABLED_AGroupOfOneMachineAmong65HasThreeCopies")
