"""What the dashboard says of groups, losses, queues and drains is so."""

import contextlib
import os
import pathlib
import re
import signal
import time
from typing import Iterator

from browsing import IDS, BrowsingTest
from harness import BIN, eventually
from sweeps import SweepCase

ENDLESS = 1_000_000


def family_of(pid: int) -> list[int]:
    lists = pathlib.Path(f"/proc/{pid}/task").glob("*/children")
    return [pid, *(each for file in lists for child in file.read_text().split() for each in family_of(int(child)))]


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
        os.kill(self.node_pid("m0"), signal.SIGKILL)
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


class OutageTest(EventTest):
    @contextlib.contextmanager
    def majority_stopped(self) -> Iterator[None]:
        """Stops every process of the coordinator's machine and of one other holder."""
        eventually("three hold the catalog", lambda: len(self.status()["catalog"]["holders"]) == 3)
        leader = self.status()["coordinator"]
        keepers = [self.machine(name)["keeper_pid"] for name in (leader, min({"m0", "m1", "m2"} - {leader}))]
        pids = [pid for keeper in keepers for pid in family_of(keeper)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def await_outage(self, least: float) -> None:
        self.assertGreater(float(self.await_event(r"no coordinator for ([\d.]+) s")[1]), least)

    def test_the_time_without_a_majority_is_a_pause_and_not_work_to_do_again(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        self.watch(3)
        self.await_checkpoint(self.sweep(prepare=ENDLESS))
        node = self.node_pid(self.status()["coordinator"])
        with self.majority_stopped():
            time.sleep(20)
            os.kill(node, signal.SIGKILL)  # or the attempt might outlast it
        self.await_outage(18)
        pause, again = self.await_event(r"(?s).*running again after ([\d.]+) s.*? the ([\d.]+) s since").groups()
        self.assertGreater(float(pause), 18)
        self.assertLess(float(again), 10)
        self.keep_picture("outage")

    def test_an_outage_counts_whatever_the_attempt_is_said_to_have_ended_of(self) -> None:
        self.watch(1)
        lost = {"attempt": 1, "began_at": 1, "running_at": 2, "ended_at": 52, "ended_because": "m3 was lost"}
        later = {"began_at": 52, "running_at": 53, "ended_because": None, "checkpoint": 3, "checkpoint_at": 16}
        job = {"id": "j", "history": [lost, {**later, "restored_tasks": 7}]}
        for outage, pause, again in (([20, 50], 33, 4), ([5, 9], 1, 36)):
            overview = {"history": {"since": 0, "events": [], "outages": [outage]}, "jobs": [job]}
            events = "return import('./events.js').then(({ eventsOf }) => eventsOf(arguments[0]))"
            latest = self.browser.run(events, overview)[0]
            self.assertRegex(latest["text"], f"after {pause}.0 s.* the {again}.0 s since")

    def test_an_attempt_that_a_deposed_coordinator_began_hides_no_outage(self) -> None:
        self.watch(1)
        lost = {"attempt": 1, "began_at": 1, "running_at": 2, "ended_at": 50, "ended_because": "a node was killed"}
        begun = {"began_at": 50, "running_at": None, "ended_at": 50.1, "ended_because": "the coordinator changed"}
        later = {"began_at": 52, "running_at": 53, "ended_because": None, "checkpoint": 3, "checkpoint_at": 16}
        job = {"id": "j", "history": [lost, begun, {**later, "restored_tasks": 7}]}
        overview = {"history": {"since": 0, "events": [], "outages": [[20, 50.1]]}, "jobs": [job]}
        events = "return import('./events.js').then(({ eventsOf }) => eventsOf(arguments[0]))"
        self.assertRegex(self.browser.run(events, overview)[0]["text"], "after 33.0 s at most.* the 4.0 s since")

    def test_a_job_with_groups_has_that_event_too(self) -> None:
        self.watch(3)
        job = self.sweep(groups=3, steps=ENDLESS)
        eventually("the trunk narrows", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        with self.majority_stopped():
            time.sleep(8)
        self.await_outage(6)


class GroupTest(EventTest):
    def start_groups(self, machines: int, *options: object, **settings: int) -> str:
        self.watch(machines)
        job = self.sweep(*options, groups=machines, **settings)
        eventually("the trunk narrows", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        self.await_steps(100 * machines)
        return job

    def test_a_killed_node_has_its_cause_and_a_mark(self) -> None:
        self.start_groups(3, steps=ENDLESS)
        os.kill(self.node_pid("m2"), signal.SIGKILL)
        self.await_text("#events .stop", "1 group stopped", "m2")
        self.await_event("1 group running again after .*, and the job goes on with")
        self.keep_picture("killed-node")

    def test_a_group_that_waits_for_a_machine_leaves_a_time_left(self) -> None:
        job = self.start_groups(3, steps=12_000, tells=1)
        # A group tells its progress in 91 steps, and the first few give only a rough pace.
        eventually("an end is foreseen", lambda: (seen := self.job(job))["seconds_left"] and seen["progress"] > 0.07)
        self.kill_machines(machine := "m1" if self.status()["coordinator"] == "m2" else "m2")
        self.await_event(f"1 group stopped: {machine} was lost")
        self.await_text("#jobs", "2 running", " left")
        # A group sleeps for 120 s, and two must now take turns. A busy host can only add to that.
        self.assertGreater(eventually("another is foreseen", lambda: self.job(job)["seconds_left"]), 1.5 * 120)

    def test_the_count_of_tasks_never_falls(self) -> None:
        self.up(2)
        job = self.sweep(groups=8, steps=150)
        counts: list[int] = []
        while (report := self.job(job))["state"] != "done":
            counts.append(report["tasks"])
        self.assertEqual(counts, sorted(counts))
        self.assertGreater(counts[-1], report["tasks"] / 2)

    def test_a_cancelled_job_keeps_the_tasks_of_its_groups(self) -> None:
        job = self.start_groups(2, steps=ENDLESS)
        tasks = eventually("they are counted", lambda: (count := self.job(job)["tasks"]) > 100 and count)
        self.troth("cancel", job)
        self.assertGreaterEqual(self.wait(job, "cancelled")["tasks"], tasks)

    def test_machines_that_go_to_an_urgent_job_make_an_event(self) -> None:
        job = self.start_groups(3, steps=ENDLESS)
        self.submit_held(options=("--priority", 5, "--machines", 1))
        self.await_event(rf"job {job}: its groups give way on m\d")


class WordingTest(EventTest):
    def test_a_hold_leaves_nothing_to_do_again(self) -> None:
        self.watch(2)
        self.await_checkpoint(job := self.sweep(prepare=ENDLESS))
        self.troth("hold", job)
        self.troth("resume", job)
        self.await_event("tasks kept and nothing to do again")

    def test_a_restart_without_its_checkpoint_is_said_to_be_only_that(self) -> None:
        self.watch(1)
        self.await_checkpoint(job := self.sweep(prepare=ENDLESS))
        self.troth("hold", job)
        manifests = list(self.folder("m0").rglob("*manifest*"))
        self.assertTrue(manifests)
        for manifest in manifests:
            manifest.unlink()
        self.troth("resume", job)
        self.await_event("from its beginning")
        self.assertNotIn("from a checkpoint", self.browser.text("#events"))

    def test_a_job_that_waits_for_its_machines_is_queued(self) -> None:
        self.watch(4)
        self.await_checkpoint(self.sweep("--machines", "4:4", prepare=ENDLESS))
        self.kill_machines("m3")
        self.await_text("#running-detail", "1 queued")
        self.await_text("#running", "0")

    def test_a_job_that_has_given_way_is_found_as_queued(self) -> None:
        self.watch(1)
        self.await_checkpoint(self.submit_held(options=("--id", "patient")))
        self.submit_held(options=("--id", "urgent", "--priority", 1))
        self.await_text("#jobs", "queued behind job urgent")
        for state, job in (("queued", "patient"), ("running", "urgent")):
            self.browser.run("document.getElementById('find').value = arguments[0]", state)
            eventually(f"only {job} is {state}", lambda: self.browser.run(IDS) == [job])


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

    def test_an_errors_later_lines_are_whole_and_stay_text(self) -> None:
        self.watch(1)
        lines = ["the mesh is open", "<b>edge</b> " * 75 + "and no more", *(f"row {row}" for row in range(100))]
        self.wait(self.launch("echo_job", "fail", "\n".join(lines)), "failed")
        self.await_text("#jobs", "\n".join(lines))

    def test_a_laptop_shows_eight_jobs_at_once(self) -> None:
        self.watch(1)
        for _ in range(8):
            self.wait(self.sweep(), "done")
        self.await_text("#running-detail", "8 done")
        self.browser.resize(1366, 650)
        self.keep_picture("jobs-on-a-laptop")
        is_cut = "const box = document.querySelector('.across'); return box.scrollHeight > box.clientHeight"
        self.assertFalse(self.browser.run(is_cut))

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
