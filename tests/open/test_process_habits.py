"""Open bugs in what a program may do in its process."""

import json

from test_input import ReaderTest


class HabitsTest(ReaderTest):
    def result_of(self, job: str) -> list[int]:
        """Empty if the job has failed."""
        return json.loads(json.loads(self.attempt("wait", "--dir", self.dir, job, "--json")[1])["result"] or "[]")

    def test_tasks_that_use_scanf_beside_a_thread_that_reads_files_read_the_input_once(self) -> None:
        self.up(2)
        job = self.submit_reader("two-nodes", "-", "polling-thread", "scanf")
        self.assertIn(self.result_of(job), ([], 12), "the standard input was read twice")

    def assert_loads(self, numbers: int, *habits: str) -> None:
        self.up(2)
        self.numbers.write_text("1 2 3\n")
        job = self.submit_reader("ask-loaders", "-", "loading-thread", *habits)
        self.assertEqual(self.result_of(job), numbers, "the loader was taken for a task")

    def test_a_loader_may_go_on_from_what_main_read_ahead_beside_another_thread(self) -> None:
        self.assert_loads(2323, "busy-thread", "scanf", "late-header")

    def test_a_loader_may_untie_cin_after_main_has_read_beside_another_thread(self) -> None:
        self.assert_loads(2323, "busy-thread", "untied", "late-header", "no-tie")

    def test_a_loader_may_read_through_a_helper_thread(self) -> None:
        self.assert_loads(1212, "busy-thread", "scanf", "helpers")

    def test_a_coroutine_that_uses_scanf_reads_on_after_a_restore(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2)
        self.assertEqual(self.across_a_restore("beside-long-tasks", None, habit="scanf")["error"], "")
