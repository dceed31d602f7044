"""Checkpoints go on beside tasks that are long, and a job outlasts one that never returns."""

import os
import signal

from harness import BIN, ClusterTest, eventually

JOB = "laggards"
LAGGARDS = BIN.parent / "tests" / "laggards"


class LaggardTest(ClusterTest):
    def submit_laggards(self, mode: str, path: object) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.troth("up", "--machines", 4, "--nodes", 2, "--workers", 2)
        self.troth("submit", "--id", JOB, "--", LAGGARDS, mode, self.scratch, path)

    def runs(self, task: str) -> int:
        notes = self.scratch / task
        return len(notes.read_text().split()) if notes.exists() else 0


class LongTaskTest(LaggardTest):
    def await_saved(self, tasks: list[str], runs: int) -> None:
        eventually(f"{tasks} have begun", lambda: all(self.runs(task) >= runs for task in tasks))
        # The next two may have been cut already.
        self.await_checkpoints(3)

    def await_checkpoints(self, more: int) -> None:
        wanted = self.job(JOB)["checkpoints"] + more
        eventually("checkpoints go on", lambda: self.job(JOB)["checkpoints"] >= wanted)

    def test_what_long_tasks_have_done_is_kept_and_not_done_again(self) -> None:
        long, brief = ["idle", "busy", "driver"], ["reader", "child", "first", "second"]
        self.submit_laggards("long", self.release_file)
        self.await_saved(long + brief, 1)
        before = [self.runs(task) for task in brief]
        self.kill_machines("m3")
        self.await_saved(long, 2)
        os.kill(self.node_pid("m2"), signal.SIGKILL)
        self.await_saved(long, 3)
        self.release()
        report = self.wait(JOB)
        self.assertEqual((report["result"], report["leaked_promises"]), ("11111", 0))
        self.assertEqual([self.runs(task) for task in brief], before)

    def test_one_that_is_not_deterministic_sends_the_job_to_its_root(self) -> None:
        self.submit_laggards("fickle", self.release_file)
        self.await_saved(["fickle"], 1)
        self.kill_machines("m3")
        self.await_saved(["fickle"], 2)
        self.release()
        report = self.wait(JOB)
        self.assertEqual(report["result"], "0")
        self.assertRegex(str(report["history"]), "from its root, since .*fickle.* did not repeat")

    def test_a_job_does_not_give_up_a_long_task_to_grow(self) -> None:
        self.up(2)
        other = self.submit_held(options=("--machines", 1))
        gate = self.scratch / "gate"
        self.troth("submit", "--id", JOB, "--machines", "1:2", "--", LAGGARDS, "fickle", self.scratch, gate)
        self.await_saved(["fickle"], 1)
        # Checkpoints are at least 0.7 s apart. So the task is no longer cheap to repeat, and then the machine
        # has been free for longer than a job waits to grow.
        self.await_checkpoints(12)
        self.release()
        self.wait(other)
        self.await_checkpoints(8)
        gate.touch()
        self.assertEqual((self.wait(JOB)["result"], self.runs("fickle")), ("0", 1))


class FinalCutTest(LaggardTest):
    def setUp(self) -> None:
        super().setUp()
        self.up(2)
        self.troth("submit", "--id", JOB, "--", LAGGARDS, "fickle", self.scratch, self.release_file)
        eventually("the task runs", lambda: self.runs("fickle"))
        self.await_checkpoint(JOB)

    def test_hold_waits_for_a_running_task(self) -> None:
        holding = self.start("hold", "--dir", self.dir, JOB)
        eventually("it is asked to stop", lambda: self.job(JOB)["held"])
        # The first may have been cut before the pause.
        wanted = self.job(JOB)["checkpoints"] + 2
        eventually("it is passed", lambda: self.job(JOB)["checkpoints"] >= wanted or holding.poll() is not None)
        self.release()
        holding.communicate()
        # The job may have ended instead.
        self.attempt("resume", "--dir", self.dir, JOB)
        self.assertEqual((self.wait(JOB)["result"], self.runs("fickle")), ("0", 1))

    def test_hold_keeps_a_running_tasks_work_or_says_that_it_did_not_even_after_a_crash(self) -> None:
        self.troth("hold", JOB)
        reason = self.job(JOB)["history"][0]["ended_because"]
        self.assertIn("could not be saved", reason, "the task's work is lost without a word")
        self.wait(self.submit())
        self.kill_machines("m0", "m1")
        self.troth("up")
        self.assertEqual(eventually("it is listed", lambda: self.job(JOB))["history"][0]["ended_because"], reason)

    def test_a_job_that_gives_way_says_that_a_running_task_starts_again(self) -> None:
        for _ in range(2):
            self.await_checkpoint(JOB)
        self.wait(self.submit(options=("--priority", 5)))
        self.assertRegex(self.job(JOB)["history"][0]["ended_because"], "gives way.*could not be saved")


class StuckTaskTest(LaggardTest):
    def test_the_job_ends_without_the_machine_on_which_tasks_never_return(self) -> None:
        self.submit_laggards("stuck", self.folder("m2"))
        self.await_checkpoint(JOB)
        self.kill_machines("m3")
        report = self.wait(JOB)
        self.assertEqual((report["result"], report["leaked_promises"]), ("435", 0))
        self.assertRegex(str(report["history"]), "on m2, the task of .*look_up.* is stuck")
        self.assertGreater(report["restored_tasks"], 0)
