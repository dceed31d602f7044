"""The budget does not foresee values of under 256 bytes."""

from harness import BIN, ClusterTest


class SmallValuesTest(ClusterTest):
    def test_producers_of_values_under_256_bytes_are_held_back(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2, "--memory", "64M")
        job = self.troth("submit", "--no-checkpoints", "--", BIN.parent / "tests/small_values", 200).strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 60)
        report = self.job(job)
        self.assertEqual((report["state"], report["result"]), ("done", "400"), report.get("error"))
