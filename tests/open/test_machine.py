"""Open bugs in what a machine gives a job."""

import json
import subprocess

from harness import BIN, ClusterTest


class StandardInputTest(ClusterTest):
    def test_tasks_on_two_machines_read_the_standard_input_once_between_them(self) -> None:
        self.up(2)
        numbers = self.scratch / "numbers"
        numbers.write_text("1 2 3\n")
        with numbers.open() as source:
            command = [BIN / "troth", "submit", "--dir", self.dir, "--", BIN.parent / "tests/errand", "sum-twice"]
            job = subprocess.check_output(command, stdin=source, env=self.environment, text=True).strip()
        report = json.loads(self.attempt("wait", "--dir", self.dir, job, "--json")[1])
        self.assertIn(report["result"], (None, "6"), "the standard input was read twice")
