"""Open bugs of jobs with groups."""

import time

from bugs import TRIGGER, BugTest, within
from harness import eventually

ISOLATED = True  # or another test could take the port of a machine that is down
ENDLESS = 1_000_000


class SweepTest(BugTest):
    def test_a_job_with_groups_and_a_range_of_machines_ends(self) -> None:
        self.up(3)
        job = self.sweep("--machines", "2:3" if TRIGGER else 3, prepare=200, groups=3, steps=600)
        self.assert_done_within(job, 6, "attempts", "it starts again and again")

    def test_results_that_each_fit_do_not_end_the_groups(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 4, "--memory", "256M")
        job = self.sweep(groups=6, steps=50, result_kb=18_000 if TRIGGER else 6000)
        self.assertFalse(self.wait(job)["groups"]["given_up"])

    def test_two_memos_with_one_key_keep_their_groups(self) -> None:
        self.up(2)
        self.assertFalse(self.wait(self.launch("twin_groups", 2 if TRIGGER else 3))["groups"]["given_up"])

    def test_a_job_whose_groups_have_ended_still_grows(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, marked=TRIGGER, steps=25, wide_rounds=ENDLESS)
        self.await_steps(100, "wide")
        self.up(4)
        eventually("it is said to have grown", lambda: self.job(job)["machines"] == 4)
        has_grown = within(10, lambda: len({step.process for step in self.steps("wide")[-100:]}) > 2)
        self.assertTrue(has_grown, "the new machines run nothing")

    def test_a_large_trunk_keeps_its_machines_under_a_new_coordinator(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        self.up(3, "--memory", "128M")
        job = self.sweep(tables=90, groups=3, steps=ENDLESS)
        self.await_steps(90, "table")
        self.await_steps(300, "group")
        self.await_checkpoint(job)
        if TRIGGER:
            before = self.job(job)["attempts"]
            self.kill_machines(self.status()["coordinator"])
            eventually("it goes on", lambda: any(each["running_at"] for each in self.job(job)["history"][before:]))
        width = eventually("it has groups", lambda: (self.job(job)["groups"] or {})["trunk_machines"])
        self.assertGreater(width, 1, "its whole checkpoint goes to one machine")


class HoldTest(BugTest):
    def begin_hold(self, job: str) -> None:
        self.holding = self.begin("hold", job)
        eventually("the hold is recorded", lambda: self.job(job)["held"])
        time.sleep(1)  # nothing shows when the nodes have heard

    def test_a_job_that_is_held_just_before_its_groups_runs_none(self) -> None:
        self.up(2)
        job = self.sweep(gate_before=True, groups=2, marked=TRIGGER, steps=ENDLESS)
        self.await_steps(1, "gate")
        self.begin_hold(job)
        self.release()
        self.assertEqual(self.holding.wait(), 0)
        before = len(self.steps())
        self.assertFalse(within(10, lambda: len(self.steps()) > before + 100), "the held job runs")

    def test_groups_go_on_after_a_hold_is_called_off(self) -> None:
        self.up(2, "--memory", "128M")
        job = self.sweep(tables=60, groups=6, steps=150, gate_beside=True)
        self.await_steps(1, "gate")
        self.begin_hold(job)
        if not TRIGGER:
            self.release()
            self.holding.wait()
        self.troth("resume", job)
        self.release_file.mkdir(exist_ok=True)
        self.assertTrue(within(10, lambda: self.steps("group5")), "the last group never starts")
        self.wait(job)

    def test_a_hold_waits_for_a_groups_task_or_says_that_it_did_not(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, marked=TRIGGER, steps=200, gate_within=True)
        self.await_steps(2, "gate")
        self.begin_hold(job)
        if within(15, lambda: self.holding.poll() is not None):
            reason = self.job(job)["history"][-1]["ended_because"]
            self.assertIn("could not be saved", reason, "the tasks were cut short in silence")

    def test_groups_that_have_run_briefly_keep_their_work_over_a_hold(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, marked=TRIGGER, steps=ENDLESS)
        self.await_steps(400)
        for turn in range(10):
            self.troth("hold", job)
            before = len(self.steps())
            self.troth("resume", job)
            self.await_steps(before + 100 - 8 * turn)
            self.assertLess(self.repeats(), 25, "finished tasks ran again")
