"""Tasks that read the standard input in turn get its parts in turn, or the job fails by name."""

import json
import os
import pathlib
import signal
import subprocess
from typing import Any

from harness import BIN, ClusterTest, eventually

GUEST = BIN.parent / "tests/input_guest"
ADVICE = "read it in main() or in the root"


class ReaderTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.numbers = self.scratch / "numbers"
        self.numbers.write_text("1" + " " * 1_000_000 + "2\n")

    def submit_reader(self, *arguments: object) -> str:
        with self.numbers.open() as source:
            command = [BIN / "troth", "submit", "--dir", self.dir, "--", GUEST, *map(str, arguments)]
            environment = self.environment | {"TROTH_CHECKPOINT_MS": "200"}
            return subprocess.check_output(command, stdin=source, env=environment, text=True).strip()

    def across_a_restore(self, case: str, state: str | None, checkpoints: int = 2, habit: str = "") -> Any:
        gate = self.scratch / case
        job = self.submit_reader(case, gate, habit)
        eventually("the first number is read", gate.with_suffix(".reached").exists)
        for _ in range(checkpoints):
            self.await_checkpoint(job)
        for pid in self.processes():
            if os.fsencode(gate) in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
        gate.mkdir()
        return self.wait(job, state) if state else json.loads(self.attempt("wait", "--dir", self.dir, job, "--json")[1])


class InputTest(ReaderTest):
    def test_a_place_that_a_restore_has_lost_fails_the_job(self) -> None:
        self.up()
        for case in ("two-tasks", "root-then-task", "task-then-root", "task-then-coroutine"):
            with self.subTest(case):
                self.assertIn(ADVICE, self.across_a_restore(case, "failed")["error"])

    def test_a_read_counts_though_the_cut_was_waiting_for_its_task(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2)
        self.numbers.write_text("1 2 3\n")
        report = self.across_a_restore("late-task", None, checkpoints=1)
        # On a slow host the checkpoint may be from before that task, which then runs again.
        self.assertTrue(ADVICE in report["error"] or report["result"] == "13", report)

    def test_a_coroutine_that_is_the_only_reader_reads_on_after_a_restore(self) -> None:
        self.up()
        for case in ("root", "one-coroutine", "busy-coroutine"):
            with self.subTest(case):
                report = self.across_a_restore(case, "done")
                self.assertEqual((report["result"], report["restored_tasks"] > 0), ("12", True))

    def test_tasks_are_watched_beside_a_thread_of_mains_which_may_itself_read(self) -> None:
        self.up(2)
        self.assertIn(ADVICE, self.wait(self.submit_reader("two-nodes", "-", "idle-thread"), "failed")["error"])
        self.assertEqual(self.wait(self.submit_reader("ask-loaders", "-", "loading-thread"))["result"], "1212")

    def test_tasks_are_watched_beside_a_busy_thread(self) -> None:
        self.up(2)
        self.numbers.write_text("1 2 3\n")
        for habits in (
            "busy-thread",
            "busy-thread untied header",
            "polling-thread",
            "busy-thread helpers",
            "busy-thread scanf",
            "busy-thread scanf late-header",
            "ending-thread scanf",
        ):
            with self.subTest(habits):
                job = self.submit_reader("two-nodes", "-", *habits.split())
                self.assertIn(ADVICE, self.wait(job, "failed")["error"])

    def test_a_thread_may_read_beside_a_busy_one_with_any_function(self) -> None:
        self.up(2)
        self.numbers.write_text("1 2 3\n")
        for habits in ("", "scanf", "late-header", "scanf header", "untied header", "untied header no-tie"):
            with self.subTest(habits):
                job = self.submit_reader("ask-loaders", "-", "loading-thread", "busy-thread", *habits.split())
                self.assertEqual(self.wait(job)["result"], "2323" if "header" in habits else "1212")

    def test_a_coroutine_reads_on_though_each_cut_waits_for_another_task(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2)
        report = self.across_a_restore("beside-long-tasks", "done")
        self.assertEqual((report["result"], report["restored_tasks"] > 0), ("12", True))

    def test_a_task_that_reads_during_a_step_of_the_root_is_not_taken_for_the_root(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2)
        self.assertIn(ADVICE, self.across_a_restore("task-beside-root", "failed")["error"])

    def test_a_thread_that_reads_without_the_lock_is_left_alone(self) -> None:
        self.up()
        os.truncate(self.numbers, 50_000_000)
        for _ in range(3):
            self.assertEqual(self.wait(self.submit_reader("count", "-", "counting-thread"))["result"], "50000000")

    def test_a_thread_may_start_once_the_buffer_of_cin_has_gone(self) -> None:
        self.numbers.write_text("1 2\n")
        command = [str(GUEST), "root-then-task", str(self.scratch), "scanf", "untied", "dead-buffer", "idle-thread"]
        environment = self.environment | {"TROTH_NODES": "1", "TROTH_WORKERS": "1"}
        with self.numbers.open() as source:
            self.assertEqual(subprocess.check_output(command, stdin=source, env=environment, timeout=90), b"12\n")

    def test_only_one_node_of_a_direct_run_may_read(self) -> None:
        self.numbers.write_text("1 2\n")
        environment = self.environment | {"TROTH_NODES": "3", "TROTH_WORKERS": "1"}
        for form in ('cat "$1" | "$0" {}', '"$0" {} <"$1"'):
            for streams in ("", "untied"):
                with self.subTest(form=form, streams=streams):
                    one, two = (
                        subprocess.run(
                            ["sh", "-c", form.format(f"{case} - {streams}"), GUEST, self.numbers],
                            env=environment,
                            capture_output=True,
                            text=True,
                            timeout=90,
                        )
                        for case in ("one-node", "two-nodes")
                    )
                    self.assertEqual((one.returncode, one.stdout), (0, "12\n"), one.stderr)
                    self.assertEqual((two.returncode, two.stdout), (1, ""))
                    self.assertIn(ADVICE, two.stderr)
