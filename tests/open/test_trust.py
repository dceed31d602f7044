"""Who can get at a cluster's credentials."""

from bugs import TRIGGER, BugTest


class TrustTest(BugTest):
    def test_a_cluster_is_refused_in_a_folder_that_every_account_can_write_to(self) -> None:
        self.dir = self.scratch / "common/cluster"
        self.dir.parent.mkdir()
        self.scratch.chmod(0o755)
        exposed = self.dir.parent if TRIGGER else self.dir
        exposed.mkdir(exist_ok=True)
        exposed.chmod(0o777)
        self.assertNotEqual(self.attempt("up", "--dir", self.dir, "--workers", 1)[0], 0, "another could replace it")

    def test_a_job_cannot_read_the_key_of_its_clusters_authority(self) -> None:
        self.up()
        key = self.dir / "credentials" / ("authority.key" if TRIGGER else "absent.key")
        job = self.troth("submit", "--", "sh", "-c", f"test -r {key} && echo readable").strip()
        self.wait(job, "failed")
        self.assertFalse("] readable" in self.troth("logs", job), "the job can read it")
