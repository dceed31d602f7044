"""A job that could get the machines of only one failure domain."""

from harness import ClusterTest


class OneRackTest(ClusterTest):
    def test_a_job_that_runs_in_one_rack_has_a_copy_of_its_checkpoint_in_another(self) -> None:
        self.up(4, "--failure-domains", 2)
        for _ in range(2):
            self.await_checkpoint(self.submit_held(options=("--machines", 1)))
        job = self.submit_held(options=("--machines", 2))
        self.await_checkpoint(job)
        labels = {
            each["failure_domain"]
            for each in self.status()["machines"]
            if any(self.folder(each["name"]).glob(f"checkpoints/{job}/parts/*"))
        }
        self.assertEqual(len(labels), 2, "one rack has every copy")
