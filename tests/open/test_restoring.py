"""Open bugs of clusters that are copied, moved or restored."""

from bugs import TRIGGER, BugTest

ISOLATED = True  # or another test could take the port of a machine that is down


class RestoringTest(BugTest):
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
