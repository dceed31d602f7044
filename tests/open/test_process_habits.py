"""Open bugs in what a program may do in its process."""

import json

from harness import BIN, ClusterTest

PROGRAM = BIN.parent / "tests/process_habits"


class HabitsTest(ClusterTest):
    def outcome(self, case: str, seconds: int = 60) -> tuple[str, str, str]:
        job = self.troth("submit", "--", PROGRAM, case).strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", seconds)
        report = self.job(job)
        return job, report["state"], report.get("result") or ""

    def test_static_code_that_a_variable_steers_is_compared(self) -> None:
        self.up(1)
        self.environment["KERNEL"] = "quick"
        self.up(2)
        _, state, result = self.outcome("steered")
        self.assertTrue(state == "failed" or len(set(json.loads(result))) == 1, f"a mixture of kernels: {result}")

    def test_a_task_that_waits_for_all_its_children_ends(self) -> None:
        self.troth("up", "--nodes", 2, "--workers", 1)
        self.assertEqual(self.outcome("reap", 8)[1:], ("done", "[1]"), "it waits for the other nodes")
