"""Jobs that evict, and that fit only if not everything is used at once."""

import resource

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests/heavy_values"


class CrowdingOutTest(ClusterTest):
    def test_a_functions_first_tasks_do_not_pin_more_than_fits(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 8, "--memory", "64M")
        self.assertEqual(self.wait(self.troth("submit", "--", PROGRAM, "pairs").strip())["result"], "36")

    def test_one_disk_that_takes_no_more_does_not_fail_a_job_that_fits_on_the_others(self) -> None:
        self.up(3, "--memory", "32M")
        job = self.troth("submit", "--no-checkpoints", "--", PROGRAM, "spread").strip()
        eventually("it waits", lambda: "go" in self.job(job)["note"])
        node = eventually("its node is known", lambda: self.machine("m2")["node_pids"][0])
        resource.prlimit(node, resource.RLIMIT_FSIZE, (4096, 4096))
        self.troth("send", job, "go", "/dev/null")
        self.assertIn("it does without m2", str(self.wait(job)["history"]))
