"""What the dashboard says of groups, losses, queues and drains is so."""

import os
import re
import signal
import time

from browsing import BrowsingTest
from harness import BIN, eventually
from sweeps import SweepCase

ENDLESS = 1_000_000


class EventTest(BrowsingTest, SweepCase):
    def await_event(self, pattern: str) -> "re.Match[str]":
        return eventually(f"the events have {pattern}", lambda: re.search(pattern, self.browser.text("#events")))


class LossTest(EventTest):
    def lose_under_sweep(self, *machines: str) -> None:
        """Kills one of those, and the coordinator only if there is no choice."""
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.watch(3)
        job = self.sweep(groups=3, steps=ENDLESS)
        eventually("the trunk narrows", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        self.await_steps(600)
        saved = self.job(job)["groups"]["checkpoints"]
        eventually("the groups commit", lambda: self.job(job)["groups"]["checkpoints"] > saved + 6)
        self.await_checkpoint(job)
        self.assertNotRegex(self.browser.text("#events"), "attempt 2|on 1 machine")
        leader = self.status()["coordinator"]
        self.kill_machines(machine := min(machines, key=lambda name: name == leader))
        self.await_event(f"{machine} went down")

    def test_the_tasks_that_a_loss_has_kept_include_those_of_groups(self) -> None:
        self.lose_under_sweep("m0")
        self.assertGreater(len(self.await_event(r"(?s)with ([\d. k]+) tasks kept.*m0 went down")[1]), 2)
        self.await_event("attempt 1 stopped: .*m0")

    def test_the_loss_of_a_groups_machine_has_its_cost(self) -> None:
        self.lose_under_sweep("m1", "m2")
        self.assertGreater(len(self.await_event(r"1 group .* with ([\d. k]+) tasks kept and .* to do again")[1]), 2)

    def test_the_pause_includes_the_time_without_a_coordinator(self) -> None:
        self.watch(1)
        self.await_checkpoint(self.submit_held())
        self.kill_machines("m0")
        time.sleep(outage := 4)
        self.troth("up")
        self.assertGreaterEqual(float(self.await_event(r"running again after ([\d.]+) s")[1]), outage)
        self.assertNotIn("to do again", self.browser.text("#events"))

    def test_the_end_of_groups_makes_no_peak_in_the_task_rate(self) -> None:
        self.watch(2)
        self.wait(self.sweep(groups=2, steps=600, wide_rounds=15))
        peak = max(span[2] for span in self.overview()["history"]["spans"])
        self.assertTrue(0 < peak < 500, f"two workers cannot run {peak} steps of 10 ms in a second")

    def test_the_cost_of_a_loss_outlasts_later_jobs(self) -> None:
        self.watch(1)
        self.await_checkpoint(job := self.submit_held())
        os.kill(self.machine("m0")["node_pids"][0], signal.SIGKILL)
        self.await_event("running again")
        self.release()
        for _ in range(22):
            self.wait(job := self.sweep())
        self.await_event(f"job {job}: done")
        self.assertIn("running again", self.browser.text("#events"))

    def test_a_drain_is_not_shown_as_a_failure(self) -> None:
        self.watch(4)
        os.kill(self.machine("m3")["keeper_pid"], signal.SIGTERM)
        self.await_text("#events", "m3 had notice", "m3 drained and stopped")
        self.await_text("#machines-detail", "m3 drained")
        eventually("it is not red", lambda: self.browser.run("return !document.querySelector('#machines.bad')"))
        self.assertNotIn("went down", self.browser.text("#events"))


class TableTest(EventTest):
    def test_a_job_that_has_given_way_is_not_counted_as_running(self) -> None:
        self.watch(1)
        self.await_checkpoint(self.submit_held())
        self.await_event(f"{self.submit_held(options=('--priority', 5))}: attempt 1 began")
        self.await_text("#running-detail", "1 queued")
        self.await_text("#running", "1")

    def test_an_errors_long_first_line_is_whole(self) -> None:
        self.watch(1)
        options = [f"--no-such-option-{index}=1" for index in range(40)]
        job = self.troth("submit", "--", BIN / "troth-hlu", "--profile", "tiny", *options).strip()
        self.await_text("#jobs", self.wait(job, "failed")["error"].splitlines()[0])

    def test_the_next_page_of_jobs_is_shown_from_its_top(self) -> None:
        self.watch(1)
        for _ in range(40):
            self.sweep()
        self.await_text("#running-detail", "40 done")
        self.browser.resize(1280, 500)
        self.browser.run("document.querySelector('#jobs tbody tr:last-child').scrollIntoView()")
        self.browser.press("Next")
        self.await_text("#page", "page 2 of 2")
        is_seen = """const row = document.querySelector('#jobs tbody tr'), box = row.getBoundingClientRect();
                     return row.contains(document.elementFromPoint(box.left + 5, box.top + box.height / 2));"""
        self.assertTrue(self.browser.run(is_seen), "its first job is out of sight")

    def test_the_search_ignores_any_case_and_needs_no_coordinator(self) -> None:
        self.watch(3)
        self.wait(job := self.launch("echo_job", "fail", "Échec"), "failed")
        self.wait(other := self.sweep())
        self.wait(third := self.launch("echo_job", "fail", "Échecs"), "failed")
        self.await_text("#jobs", job, other, third)
        self.browser.type("#find", "échec")
        eventually("it has searched", lambda: other not in self.browser.text("#jobs"))
        self.await_text("#jobs", job, third)
        eventually("all three hold the catalog", lambda: len(self.status()["catalog"]["holders"]) == 3)
        leader = self.status()["coordinator"]
        keeper = self.machine(leader)["keeper_pid"]
        self.kill_machines(min({"m0", "m1"} - {leader}))  # first, or it might still elect the third
        os.kill(keeper, signal.SIGKILL)
        self.await_text("#hot", "not known without a coordinator")
        self.browser.run("document.getElementById('find').value = 'échecs'")
        eventually("it has searched again", lambda: job not in self.browser.text("#jobs"))
        self.await_text("#jobs", third)

    def test_an_idle_machine_is_the_least_loaded(self) -> None:
        self.watch(3)
        self.sweep("--machines", 2, wide_rounds=ENDLESS)
        self.await_text("#spread", "least 0% on m2")
