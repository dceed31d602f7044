"""The results of groups all lie on the root's machine."""

from harness import BIN, ClusterTest


class GatheredTest(ClusterTest):
    def test_a_job_that_fits_without_groups_fits_after_their_results_have_come(self) -> None:
        self.up(4, "--memory", "128M")
        self.troth("ready", "--machines", 4)
        for how in ("unmarked", "marked"):
            job = self.troth("submit", "--", BIN.parent / "tests/gathered_results", how).strip()
            self.attempt("wait", "--dir", self.dir, job)
            self.assertEqual(self.job(job)["state"], "done", f"when {how}: {self.job(job)['error']}")
