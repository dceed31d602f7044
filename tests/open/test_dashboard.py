"""What the dashboard says that is not so."""

import os
import re
import signal
import time

from browsing import BrowsingTest
from bugs import TRIGGER, BugTest, within
from harness import BIN, eventually

ISOLATED = True  # or another test could take the port of a machine that is down
ENDLESS = 1_000_000


class DashboardTest(BrowsingTest, BugTest):
    def await_event(self, pattern: str) -> "re.Match[str]":
        return eventually(f"the events have {pattern}", lambda: re.search(pattern, self.browser.text("#events")))

    def lose_under_sweep(self, machine: str) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.watch(3)
        job = self.sweep(groups=3, marked=TRIGGER, steps=ENDLESS)
        eventually("the trunk narrows", lambda: not TRIGGER or (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        self.await_steps(600)
        self.await_checkpoint(job)
        self.kill_machines(machine)
        self.await_event(f"{machine} went down")

    def test_the_tasks_that_a_loss_has_kept_include_those_of_groups(self) -> None:
        self.lose_under_sweep("m0")
        kept = self.await_event(r"(?s)with (\S+) tasks kept.*m0 went down")[1]
        self.assertGreater(len(kept), 2, f"only {kept} tasks are said to be kept")

    def test_the_loss_of_a_groups_machine_has_its_cost(self) -> None:
        self.lose_under_sweep("m2")
        has_cost = within(5, lambda: re.search("(?s)running again.*m2 went down", self.browser.text("#events")))
        self.assertTrue(has_cost, "no event says what it cost")

    def test_the_pause_includes_the_time_without_a_coordinator(self) -> None:
        self.watch(1)
        self.await_checkpoint(self.submit_held())
        self.kill_machines("m0")
        time.sleep(outage := 8 if TRIGGER else 0)
        self.troth("up")
        pause = float(self.await_event(r"running again after ([\d.]+) s")[1])
        self.assertGreaterEqual(pause, outage, "the pause is shorter than the outage")

    def test_the_end_of_groups_makes_no_peak_in_the_task_rate(self) -> None:
        self.watch(2)
        self.wait(self.sweep(groups=2, marked=TRIGGER, steps=600, wide_rounds=15))
        time.sleep(2)  # for the last sample
        peak = max(span[2] for span in self.overview()["history"]["spans"])
        self.assertLess(peak, 500, "two workers cannot run so many steps of 10 ms")

    def test_the_cost_of_a_loss_outlasts_later_jobs(self) -> None:
        self.watch(1)
        self.await_checkpoint(job := self.submit_held())
        os.kill(self.machine("m0")["node_pids"][0], signal.SIGKILL)
        self.await_event("running again")
        self.release()
        for _ in range(22 if TRIGGER else 2):
            self.wait(job := self.sweep())
        self.await_event(f"job {job}: done")
        self.assertTrue("running again" in self.browser.text("#events"), "no event says what it cost")

    def test_a_job_that_has_given_way_is_not_counted_as_running(self) -> None:
        self.watch(1)
        self.await_checkpoint(self.submit_held())
        job = self.submit_held(options=("--priority", 5 if TRIGGER else 0))
        self.await_text("#events" if TRIGGER else "#jobs", job)
        self.assertFalse(within(15, lambda: self.browser.text("#running") == "2"), "both are said to run")

    def test_an_errors_long_first_line_is_whole(self) -> None:
        self.watch(1)
        options = [f"--no-such-option-{index}=1" for index in range(40 if TRIGGER else 2)]
        job = self.troth("submit", "--", BIN / "troth-hlu", "--profile", "tiny", *options).strip()
        line = self.wait(job, "failed")["error"].splitlines()[0]
        self.await_text("#jobs", "failed")
        self.assertTrue(line in self.browser.text("#jobs"), "the error is cut")

    def test_a_drain_is_not_shown_as_a_failure(self) -> None:
        self.watch(4)
        if TRIGGER:
            os.kill(self.machine("m3")["keeper_pid"], signal.SIGTERM)
        else:
            self.troth("retire", "m3")
        self.await_text("#machines", "3 of")
        self.assertFalse(within(15, lambda: "went down" in self.browser.text("#events")), "it is shown as a failure")

    def test_the_next_page_of_jobs_is_shown_from_its_top(self) -> None:
        self.watch(1)
        for _ in range(40):
            self.sweep()
        self.await_text("#running-detail", "40 done")
        self.browser.resize(1280, 500 if TRIGGER else 5000)
        self.browser.run("document.querySelector('#jobs tbody tr:last-child').scrollIntoView()")
        self.browser.press("Next")
        self.await_text("#page", "page 2 of 2")
        is_seen = """const row = document.querySelector('#jobs tbody tr'), box = row.getBoundingClientRect();
                     return row.contains(document.elementFromPoint(box.left + 5, box.top + box.height / 2));"""
        self.assertTrue(self.browser.run(is_seen), "its first job is out of sight")

    def test_the_search_ignores_case_beyond_ascii(self) -> None:
        self.watch(1)
        self.wait(job := self.launch("echo_job", "fail", "Échec"), "failed")
        self.wait(other := self.sweep())
        self.await_text("#jobs", job, other)
        self.browser.type("#find", "échec" if TRIGGER else "ÉCHEC")
        eventually("it has searched", lambda: other not in self.browser.text("#jobs"))
        self.assertTrue(job in self.browser.text("#jobs"), "the job is not found")
