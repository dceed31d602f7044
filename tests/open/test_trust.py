"""Who can get at a cluster's credentials."""

from bugs import TRIGGER, BugTest


class TrustTest(BugTest):
    def test_a_job_cannot_read_the_key_of_its_clusters_authority(self) -> None:
        self.up()
        key = self.dir / "credentials" / ("authority.key" if TRIGGER else "absent.key")
        job = self.troth("submit", "--", "sh", "-c", f"test -r {key} && echo readable").strip()
        self.wait(job, "failed")
        self.assertFalse("] readable" in self.troth("logs", job), "the job can read it")
