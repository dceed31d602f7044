"""What a job's report, note and trace say of errors, pieces and tasks that never rested."""

import contextlib
import json
import os
import pathlib
import signal
import time
from typing import Any

from harness import BIN, ClusterTest, eventually

MISHAPS = BIN.parent / "tests" / "mishaps"


class MishapTest(ClusterTest):
    def begin(self, case: str) -> str:
        self.up(1, "--memory", "64M")
        return self.troth("submit", "--trace", "--", MISHAPS, case, self.release_file).strip()

    def traced_tasks(self, job: str) -> list[Any]:
        out = pathlib.Path(self.scratch) / "trace.json"
        self.troth("trace", job, "--out", out)
        return [event for event in json.loads(out.read_text())["traceEvents"] if event["ph"] == "X"]

    def test_a_caught_error_does_not_hide_others_with_the_same_words(self) -> None:
        self.assertEqual(self.wait(self.begin("alike"))["unread_errors"]["count"], 5)

    def unread_errors(self, case: str, machines: int, *options: object) -> Any:
        self.up(machines, *options)
        return self.wait(self.troth("submit", "--", MISHAPS, case, self.release_file).strip())["unread_errors"]

    def assert_one_is_shown(self, unread: Any) -> None:
        self.assertEqual((unread["count"], ["the unread one" in text for text in unread["first"]]), (1, [True]))

    def test_an_unread_error_is_shown_after_thousands_were_caught_on_another_machine(self) -> None:
        self.assert_one_is_shown(self.unread_errors("catch_elsewhere", 2))

    def test_errors_that_another_machine_catches_never_fill_the_ledger(self) -> None:
        self.assert_one_is_shown(self.unread_errors("catch_in_rounds", 2, "--memory", "256M"))

    def test_an_unread_error_is_shown_among_thousands_that_are_caught_later(self) -> None:
        self.assert_one_is_shown(self.unread_errors("catch_late", 1, "--memory", "256M"))

    def test_errors_that_are_caught_while_a_machine_is_paused_are_not_shown(self) -> None:
        self.up(3, "--memory", "64M")
        job = self.troth("submit", "--", MISHAPS, "catch_after_release", self.release_file).strip()
        eventually("all are thrown", pathlib.Path(f"{self.release_file}.held").exists)
        node = eventually("its node is known", lambda: self.machine("m2")["node_pids"])[0]
        os.kill(node, signal.SIGSTOP)
        self.release()
        time.sleep(0.5)
        with contextlib.suppress(ProcessLookupError):
            os.kill(node, signal.SIGCONT)
        self.assert_one_is_shown(self.wait(job)["unread_errors"])

    def test_an_unread_error_that_finds_the_ledger_full_keeps_its_message(self) -> None:
        self.assert_one_is_shown(self.unread_errors("catch_late", 1, "--memory", "64M"))

    def test_it_does_so_though_the_others_are_caught_twice(self) -> None:
        self.assert_one_is_shown(self.unread_errors("catch_late_twice", 1, "--memory", "64M"))

    def test_it_does_so_though_a_task_has_passed_it_on(self) -> None:
        self.assert_one_is_shown(self.unread_errors("pass_on_late", 1, "--memory", "64M"))

    def test_it_is_counted_though_it_has_been_to_another_machine(self) -> None:
        self.assertEqual(self.unread_errors("pass_on_late_elsewhere", 2, "--memory", "64M")["count"], 1)

    def test_an_error_that_grew_on_its_way_up_keeps_its_first_cause(self) -> None:
        self.assertIn("negative depth; thrown for", self.wait(self.begin("wrapped"), "failed")["error"])

    def test_running_out_of_memory_points_to_cycles_that_a_small_promise_closes(self) -> None:
        self.assertIn("form a cycle", self.wait(self.begin("cycles"), "failed")["error"])

    def test_a_dropped_promise_is_shown_while_the_job_runs(self) -> None:
        job = self.begin("drop_a_promise")
        eventually("the note names it", lambda: "corner" in self.job(job)["note"])
        self.release()
        self.assertIn("corner", self.wait(job, "failed")["error"])

    def test_the_critical_path_includes_what_led_to_a_piece(self) -> None:
        self.assertGreaterEqual(self.wait(self.begin("piece"))["path_seconds"], 0.5)

    def test_the_critical_path_passes_through_a_task_that_threw(self) -> None:
        job = self.begin("failed_chain")
        self.wait(job, "failed")
        self.assertGreaterEqual(sum(task["cat"] == "critical" for task in self.traced_tasks(job)), 50)

    def test_the_trace_of_a_cancelled_job_has_the_tasks_that_ended(self) -> None:
        job = self.begin("held_chain")
        eventually("the chain has ended", pathlib.Path(f"{self.release_file}.held").exists)
        self.troth("cancel", job)
        self.wait(job, "cancelled")
        self.assertGreaterEqual(sum("step" in task["name"] for task in self.traced_tasks(job)), 50)
