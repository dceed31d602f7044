"""Checkpoints with too few copies, and a catalog with too little room."""

import secrets
import shutil

from bugs import TRIGGER, within
from filler import filling
from harness import eventually
from isolation import shell
from programs import ProgramTest
from site_etcd import SiteEtcd
from test_isolated import IsolatedCase

ISOLATED = True


class FullDiskTest(IsolatedCase):
    def test_no_checkpoint_commits_with_one_copy_beside_a_machine_that_sits_out(self) -> None:
        self.up_apart(2, "900m")
        (other,) = self.bystanders()
        self.await_checkpoint(job := self.submit_held())
        with filling(self.folder(other)):
            parts = self.folder(other) / "checkpoints" / job / "parts"
            self.assertFalse(within(80, lambda: not any(parts.iterdir())), "its checkpoint has one copy")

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


class LoneCoordinatorTest(IsolatedCase):
    def keeper_options(self) -> tuple[object, ...]:
        return SiteEtcd(self, 7100, "10.0.0.254").options

    def test_a_narrow_jobs_checkpoint_outlasts_a_coordinator_that_reaches_only_a_sites_etcd(self) -> None:
        self.up_apart(4)
        old = self.status()["coordinator"]
        jobs = [self.submit_held(options=("--machines", 2)) for _ in range(2)]
        for job in jobs:
            self.await_checkpoint(job)
        (job,) = (job for job in jobs if any(self.folder(old).glob(f"work/{job}*")))
        if TRIGGER:
            rest = self.split([old])
        else:
            rest = self.bystanders()
            self.kill_machines(old)

        def resumed() -> list[int]:
            status = self.seen_from(rest[0])
            (report,) = (each for each in status["jobs"] if each["id"] == job)
            last = report["history"][-1]
            is_new = status["coordinator"] in rest and last["attempt"] > 1
            return [last["checkpoint"]] if is_new and last["running_at"] and not last["ended_because"] else []

        self.assertGreater(eventually("the others run it", resumed)[0], 0, "started again from its root")


class CrowdTest(ProgramTest):
    def test_a_group_of_one_machine_among_65_has_three_copies(self) -> None:
        self.assert_passes("group_plan_test", "GroupPlan.DISABLED_AGroupOfOneMachineAmong65HasThreeCopies")
