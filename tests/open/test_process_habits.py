"""Open bugs in what a program may do in its process."""

import json

from harness import BIN, ClusterTest

PROGRAM = BIN.parent / "tests/process_habits"


class HabitsTest(ClusterTest):
    def result_of(self, job: str) -> list[int]:
        """Empty if the job has failed."""
        return json.loads(json.loads(self.attempt("wait", "--dir", self.dir, job, "--json")[1])["result"] or "[]")

    def test_a_variable_that_is_found_in_environ_is_compared(self) -> None:
        self.up(1)
        self.environment["HASTE"] = "quick"
        self.up(2)
        result = self.result_of(self.troth("submit", "--", PROGRAM).strip())
        self.assertLessEqual(len(set(result)), 1, "a mixture of kernels")
