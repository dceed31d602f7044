"""Whatever holds for a job holds for one with groups."""

import json
import re
import shutil
import time

from harness import eventually
from sweeps import SweepCase

ENDLESS = 1_000_000


class GroupsCase(SweepCase):
    def figure(self, job: str, name: str) -> int:
        return int(eventually("it has groups", lambda: [(self.job(job)["groups"] or {})[name]])[0])

    def lose(self, machine: str, job: str) -> None:
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        before = self.job(job)["attempts"]
        self.kill_machines(machine)
        eventually("it goes on", lambda: any(each["running_at"] for each in self.job(job)["history"][before:]))


class MachinesTest(GroupsCase):
    def test_a_job_with_groups_and_a_range_of_machines_ends(self) -> None:
        self.up(3)
        job = self.sweep("--machines", "2:3", prepare=200, groups=3, gate_within=True)
        eventually("the trunk narrows", lambda: self.figure(job, "trunk_machines") == 1)
        self.await_checkpoint(job)
        self.release()
        self.assertEqual((self.wait(job)["attempts"], self.repeats("prepare")), (1, 0))

    def test_a_job_whose_groups_have_ended_still_grows(self) -> None:
        self.up(2)
        self.sweep(groups=2, steps=25, wide_rounds=ENDLESS)
        self.await_steps(100, "wide")
        self.up(4)
        eventually("all work", lambda: len({step.process for step in self.steps("wide")[-24:]}) == 4)
        self.await_steps(len(self.steps("wide")) + 100, "wide")
        eventually("they still do", lambda: len({step.process for step in self.steps("wide")[-100:]}) == 4)

    def test_a_large_trunk_keeps_its_machines_under_a_new_coordinator(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        self.up(3, "--memory", "128M")
        job = self.sweep(tables=90, groups=3, steps=ENDLESS)
        self.await_steps(90, "table")
        self.await_steps(300, "group")
        self.await_checkpoint(job)
        self.lose(self.status()["coordinator"], job)
        self.assertGreater(eventually("it runs", lambda: self.figure(job, "trunk_machines")), 1)

    def test_a_wide_trunk_that_is_left_with_one_machine_keeps_its_groups(self) -> None:
        self.up(2, "--memory", "256M")
        self.sweep(tables=70, groups=2, steps=ENDLESS)
        self.await_steps(200, "group")
        urgent = self.submit_held(options=("--priority", 5, "--machines", 1))
        self.await_checkpoint(urgent)
        self.await_steps(len(self.steps()) + 50)
        self.assertLess(self.repeats("group"), 10)

    def test_a_job_in_one_failure_domain_has_its_checkpoint_in_another_too(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(5, "--failure-domain", "near")
        self.await_checkpoint(blocker := self.submit_held(options=("--machines", 5)))
        joining = ("--join", self.machine("m0")["address"], "--credentials", self.dir / "credentials")
        own = ("--dir", "far", "--name", "far", "--failure-domain", "far", "--nodes", 1)
        self.succeed("keeper", *own, *joining, "--workers", 1, "--detach")
        self.await_checkpoint(self.submit_held(options=("--machines", 1)))
        self.troth("cancel", blocker)
        self.await_checkpoint(job := self.sweep("--machines", 5, tables=5, gate_before=True))
        eventually("far has every part", lambda: len(list(self.scratch.glob(f"far/checkpoints/{job}/parts/*"))) >= 5)


class KeepingTest(GroupsCase):
    def test_results_that_each_fit_do_not_end_the_groups(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 4, "--memory", "256M")
        groups = self.wait(self.sweep(groups=6, steps=50, result_kb=18_000))["groups"]
        self.assertEqual((groups["done"], groups["given_up"]), (6, ""))

    def test_two_memos_with_one_key_keep_their_groups(self) -> None:
        self.up(2)
        report = self.wait(self.launch("twin_groups", 2))
        self.assertEqual((report["result"], report["groups"]["done"], report["groups"]["given_up"]), ("5", 3, ""))

    def test_one_result_that_is_too_large_stops_no_other_group(self) -> None:
        self.up(3, "--memory", "256M")
        report = self.wait(self.sweep(groups=6, steps=50, first_kb=40_000))
        self.assertEqual([report["groups"][key] for key in ("given_up", "done", "handed_back")], ["", 5, 1])
        self.assertEqual(self.repeats(), self.repeats("group0"))


class HoldTest(GroupsCase):
    def begin_hold(self, job: str) -> None:
        self.holding = self.begin("hold", job)
        eventually("the hold is recorded", lambda: self.job(job)["held"])
        time.sleep(1)  # nothing shows when the nodes have heard

    def end_hold(self) -> None:
        self.release()
        self.assertNotIn("could not be saved", self.holding.communicate()[1])
        self.assertEqual(self.holding.returncode, 0)

    def test_a_job_that_is_held_just_before_its_groups_runs_none(self) -> None:
        self.up(2)
        job = self.sweep(gate_before=True, groups=2, steps=ENDLESS)
        self.await_steps(1, "gate")
        self.begin_hold(job)
        self.end_hold()
        before = len(self.steps())
        eventually("its nodes are gone", lambda: not any(each["node_pids"] for each in self.status()["machines"]))
        self.wait(self.submit())
        self.assertEqual(len(self.steps()), before)
        self.troth("resume", job)
        self.await_steps(before + 10)

    def test_groups_go_on_after_a_hold_is_called_off(self) -> None:
        self.up(2, "--memory", "128M")
        job = self.sweep(tables=60, groups=6, steps=100, gate_beside=True)
        self.await_steps(1, "gate")
        self.begin_hold(job)
        self.troth("resume", job)
        self.release()
        self.await_steps(1, "group5")
        self.wait(job)

    def test_a_hold_waits_for_a_groups_task(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        self.up(2)
        job = self.sweep(groups=2, steps=200, gate_within=True)
        self.await_steps(2, "gate")
        self.begin_hold(job)
        eventually("cuts have passed the tasks", lambda: self.figure(job, "checkpoints") >= 2)
        self.end_hold()
        self.troth("resume", job)
        self.wait(job)
        self.assertEqual(len(self.steps("gate")), 2)

    def test_an_urgent_job_does_not_wait_for_a_hold(self) -> None:
        self.up(2, "--memory", "256M")
        job = self.sweep(tables=70, groups=2, gate_within=True)
        self.await_steps(2, "gate")
        self.begin_hold(job)
        urgent = self.wait(self.submit(options=("--priority", 5, "--machines", 1)))
        self.assertLess(urgent["start_seconds"], 20, "it waited for as long as the hold would")

    def test_groups_that_have_run_briefly_keep_their_work_over_a_hold(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, steps=ENDLESS)
        self.await_steps(100)
        for turn in range(10):
            self.troth("hold", job)
            before = len(self.steps())
            self.troth("resume", job)
            self.await_steps(before + 100 - 8 * turn)
            self.assertLess(self.repeats(), 25, "finished tasks ran again")

    def test_what_a_job_does_while_its_final_cut_waits_is_saved_too(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        self.troth("up", "--nodes", 1, "--workers", 2)
        job = self.sweep(prepare=ENDLESS, busy_gate=True)
        self.await_steps(1, "busy_gate")
        self.begin_hold(job)
        self.await_steps(len(self.steps()) + 50)
        self.end_hold()
        self.troth("resume", job)
        self.await_steps(len(self.steps()) + 50)
        self.assertEqual(self.repeats(), 0)


class ReportTest(GroupsCase):
    def test_a_job_that_gives_way_says_that_a_groups_task_starts_again(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, gate_within=True)
        self.await_steps(2, "gate")
        eventually("they have run for a while", lambda: self.figure(job, "checkpoints") >= 4)
        self.wait(self.submit(options=("--priority", 5)))
        self.assertIn("could not be saved", self.job(job)["history"][0]["ended_because"])

    def test_the_catalog_knows_since_when_a_job_has_been_losing_a_long_task(self) -> None:
        self.up()
        job = self.sweep(gate_before=True)
        self.await_steps(1, "gate")
        self.await_checkpoint(job)
        self.submit_held(options=("--priority", 5))
        records = self.folder("m0") / "catalog/records"
        eventually("it is recorded", lambda: re.search(rb"setback[^}]+\Wsince\W+[1-9]", records.read_bytes()))

    def test_a_group_that_starts_afresh_counts_its_tasks_as_rerun(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, steps=100, gate_within=True)
        self.await_steps(2, "gate")
        before = self.figure(job, "checkpoints")
        eventually("they have saved", lambda: self.figure(job, "checkpoints") >= before + 4)
        self.await_checkpoint(urgent := self.submit_held(options=("--priority", 5)))
        self.troth("down")
        for store in self.dir.glob(f"machines/*/checkpoints/{job}%*"):
            shutil.rmtree(store)
        self.troth("up")
        self.troth("cancel", urgent)
        self.release()
        self.assertGreaterEqual(self.wait(job)["tasks_rerun"], 200)

    def test_a_keeper_with_no_coordinator_shows_the_arguments_of_a_held_job(self) -> None:
        self.up(3)
        job = self.sweep(prepare=ENDLESS)
        self.await_steps(1)
        self.troth("hold", job)
        command = self.job(job)["command"]
        eventually("its nodes are gone", lambda: not any(each["node_pids"] for each in self.status()["machines"]))
        first = int(self.status()["coordinator"][1:])
        self.kill_machines(f"m{first}", f"m{(first + 1) % 3}")

        def shown() -> object:
            return json.loads(self.attempt("status", "--dir", self.dir, "--json")[1] or "{}")["jobs"][0]["command"]

        self.assertEqual(eventually("it is listed", shown), command)

    def test_the_counts_of_groups_outlast_the_roots_machine(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(3)
        job = self.sweep(groups=9, steps=150, gate_beside=True)
        eventually("some are done", lambda: self.figure(job, "done") >= 3)
        for _ in range(2):
            self.await_checkpoint(job)
        self.lose("m0", job)
        self.release()
        self.assertEqual(self.wait(job)["groups"]["done"], 9)
