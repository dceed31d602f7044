"""Open bugs in what a program may do in its process."""

import json
import os
import pathlib
import signal
import subprocess

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests/process_habits"


class HabitsTest(ClusterTest):
    def result_of(self, job: str) -> list[int]:
        """Empty if the job has failed."""
        return json.loads(json.loads(self.attempt("wait", "--dir", self.dir, job, "--json")[1])["result"] or "[]")

    def test_static_code_that_a_variable_steers_is_compared(self) -> None:
        self.up(1)
        self.environment["HASTE"] = "quick"
        self.up(2)
        result = self.result_of(self.troth("submit", "--", PROGRAM, "steered").strip())
        self.assertLessEqual(len(set(result)), 1, "a mixture of kernels")

    def test_tasks_on_either_side_of_a_restore_read_the_standard_input_once_between_them(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up()
        numbers = self.scratch / "numbers"
        numbers.write_text("1 2\n")
        with numbers.open() as source:
            command = [BIN / "troth", "submit", "--dir", self.dir, "--", PROGRAM, "read", self.release_file]
            job = subprocess.check_output(command, stdin=source, env=self.environment, text=True).strip()
        eventually("the first task has read", self.release_file.with_suffix(".reached").exists)
        for _ in range(2):
            self.await_checkpoint(job)
        for pid in self.processes():
            if os.fsencode(self.release_file) in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
        self.release()
        self.assertIn(self.result_of(job), ([], [12]), "the standard input was read twice")

    def test_a_shared_library_that_seeks_with_fseeko64_has_its_own_place(self) -> None:
        table = self.scratch / "table"
        environment = self.environment | {"TROTH_NODES": "3", "TROTH_WORKERS": "1"}
        subprocess.run([PROGRAM, "fill", table], env=environment, capture_output=True, check=True, timeout=90)
        self.assertEqual(table.read_text(), "0123456789", "written at another node's place")
