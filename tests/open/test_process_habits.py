"""Open bugs in what a program may do in its process."""

import json
import subprocess

from harness import BIN, ClusterTest

PROGRAM = BIN.parent / "tests/process_habits"


class HabitsTest(ClusterTest):
    def result_of(self, job: str) -> list[int]:
        """Empty if the job has failed."""
        return json.loads(json.loads(self.attempt("wait", "--dir", self.dir, job, "--json")[1])["result"] or "[]")

    def test_static_code_that_a_variable_steers_is_compared(self) -> None:
        self.up(1)
        self.environment["HASTE"] = "quick"
        self.up(2)
        result = self.result_of(self.troth("submit", "--", PROGRAM).strip())
        self.assertLessEqual(len(set(result)), 1, "a mixture of kernels")

    def test_tasks_beside_a_busy_thread_read_the_standard_input_once_between_them(self) -> None:
        self.up(2)
        numbers = self.scratch / "numbers"
        numbers.write_text("1 2\n")
        guest = (BIN.parent / "tests/input_guest", "two-nodes", "-", "busy-thread")
        with numbers.open() as source:
            command = [BIN / "troth", "submit", "--dir", self.dir, "--", *guest]
            job = subprocess.check_output(command, stdin=source, env=self.environment, text=True).strip()
        self.assertIn(self.result_of(job), ([], 12), "the standard input was read twice")

    def test_a_library_that_waits_for_any_child_does_not_wait_for_the_nodes(self) -> None:
        environment = self.environment | {"TROTH_NODES": "2", "TROTH_WORKERS": "1"}
        ended = subprocess.run(["timeout", "10", PROGRAM, "reap"], env=environment, capture_output=True, text=True)
        self.assertEqual(ended.stdout, "[-1]\n", "it waits for the nodes")
