"""Open bugs of clusters that are copied, moved or restored."""

import shutil

from bugs import TRIGGER, BugTest

ISOLATED = True  # or another test could take the port of a machine that is down


class RestoringTest(BugTest):
    def test_a_moved_cluster_keeps_the_checkpoints_in_its_checkpoint_dir(self) -> None:
        self.up(2, "--checkpoint-dir", self.scratch / "checkpoints")
        job = self.sweep(prepare=1_000_000)
        self.await_steps(100)
        self.troth("hold", job)
        self.copy_cluster("moved")
        if not TRIGGER:
            shutil.rmtree(self.dir)
        self.dir = self.scratch / "moved"
        self.troth("up", "--restored")
        self.troth("resume", job)
        self.await_steps(len(self.steps()) + 20)
        self.assertLess(self.repeats(), 10, "it started again from its root")

    def test_a_machine_that_is_restored_to_when_it_was_alone_denies_no_later_job(self) -> None:
        self.up()
        self.copy_cluster("backup")
        self.up(2)
        self.wait(job := self.submit())
        self.troth("down")
        keeper = self.scratch / "backup/machines/m0" if TRIGGER else self.folder("m0")
        self.succeed("keeper", "--dir", keeper, "--restored", "--detach")
        said = self.attempt("wait", "--dir", keeper, job, "--timeout", 20)[2]
        self.assertFalse("there is no job" in said, "it denies a job that is done")
