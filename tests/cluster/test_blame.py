"""A job fails only for faults of its own. A machine's cost it time."""

import contextlib
import os
import signal
import threading
import time
from typing import Any

from harness import BIN, ClusterTest, eventually


class BadMachineTest(ClusterTest):
    def test_machines_that_cannot_start_nodes_sit_out(self) -> None:
        self.up(5)
        bad = [word for name in ("m0", "m2", "m4") for word in ("--no-start-on", name)]
        report = self.wait(self.submit(*bad))
        self.assertEqual((report["result"], report["machines"]), ("hello", 2))
        log = (self.folder(self.status()["coordinator"]) / "keeper.log").read_text()
        self.assertEqual([name for name in ("m0", "m1", "m2", "m3", "m4") if f"{name} sits out" in log], bad[1::2])

    def test_a_job_for_one_machine_moves_off_one_that_cannot_start_it(self) -> None:
        self.up(2)
        self.assertEqual(self.wait(self.submit("--no-start-on", "m0", options=("--machines", 1)))["attempts"], 2)

    def test_a_program_that_starts_nowhere_fails_and_no_machine_sits_out(self) -> None:
        self.up(3)
        bad = [word for name in ("m0", "m1", "m2") for word in ("--no-start-on", name)]
        self.assertIn("cannot load a library", self.wait(self.submit(*bad), "failed")["error"])
        report = self.wait(self.submit())
        self.assertEqual((report["attempts"], report["machines"]), (1, 3))

    def test_a_machine_on_which_nodes_die_or_tasks_crash_is_left_out(self) -> None:
        for fault, attempts in (("--dies-on", 4), ("--crashes-on", 3)):
            self.dir = self.scratch / f"cluster{fault}"
            self.up(3)
            report = self.wait(self.submit(fault, "m1", "--rounds", 1))
            self.assertEqual((report["attempts"], report["machines"]), (attempts, 2))

    def test_a_node_that_is_stopped_in_main_is_replaced(self) -> None:
        self.up(2)
        report = self.wait(self.submit("--stops-in-main", "m1"))
        self.assertIn("is stopped", report["history"][0]["ended_because"])

    def test_a_coordinator_that_stands_still_for_most_of_the_time_is_left_out(self) -> None:
        self.up(3)
        job = self.submit_held()
        victim = self.machine(self.status()["coordinator"])
        over = threading.Event()

        def starve() -> None:
            while not over.wait(0.05):
                os.kill(victim["keeper_pid"], signal.SIGSTOP)
                time.sleep(0.5)
                os.kill(victim["keeper_pid"], signal.SIGCONT)

        def is_left_out() -> bool:
            status = self.status()
            faults = {each["name"]: each.get("fault", "") for each in status["machines"]}
            return status["coordinator"] not in (None, victim["name"]) and "stands still" in faults[victim["name"]]

        starver = threading.Thread(target=starve)
        starver.start()
        self.addCleanup(starver.join)
        self.addCleanup(over.set)
        eventually("it has resigned and is down", is_left_out)
        self.release()
        self.assertEqual(self.wait(job)["machines"], 2)
        over.set()
        self.troth("ready", "--machines", 3)


class PassingFaultTest(ClusterTest):
    def test_twenty_killed_nodes_do_not_fail_a_correct_job(self) -> None:
        self.up()
        job = self.submit_held(options=("--no-checkpoints",))
        killed: set[int] = set()
        while len(killed) < 20:
            pid = eventually("it runs", lambda: set(self.machine("m0")["node_pids"]) - killed).pop()
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            killed.add(pid)
        self.release()
        self.wait(job)

    def assert_outlives_the_reboot_of(self, machine: str, job: str) -> None:
        before = self.job(job)["attempts"]
        self.kill_machines(machine)

        def has_tried_the_rest() -> bool:
            report = self.job(job)
            return report.get("attempts", 0) > before + 6 or report.get("state") == "failed"

        eventually("the rest have been tried", has_tried_the_rest)
        self.troth("up")
        self.release()
        self.wait(job)

    def test_a_job_waits_for_the_only_machine_that_can_start_it_to_reboot(self) -> None:
        self.up(3)
        job = self.submit_held("--no-start-on", "m0", "--no-start-on", "m1")
        eventually("a checkpoint commits", lambda: self.job(job).get("checkpoints"))
        self.assert_outlives_the_reboot_of("m2", job)

    def test_it_does_so_if_that_machine_coordinates_and_there_is_no_checkpoint(self) -> None:
        self.up(3)
        good = self.status()["coordinator"]
        bad = [word for name in {"m0", "m1", "m2"} - {good} for word in ("--no-start-on", name)]
        job = self.submit_held(*bad, options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        self.troth("jobs")  # whose answer follows the coordinator's earlier writes
        self.assert_outlives_the_reboot_of(good, job)

    def test_a_library_that_is_away_for_a_while_costs_neither_the_job_nor_its_checkpoint(self) -> None:
        self.up(4)
        job = self.submit_held()
        self.await_checkpoint(job)
        absences = [self.scratch / f"no-m{number}" for number in range(4)]  # see scripted_node.py
        for absence in absences:
            absence.touch()
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        eventually("all have been tried", lambda: self.job(job)["attempts"] > 8 or self.job(job)["error"])
        for absence in absences:
            absence.unlink()
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0)

    def with_a_library_back_on(self, *machines: int) -> Any:
        """Until then the loader waits for the library's folder on m3, and fails elsewhere."""
        self.up(4)
        job = self.submit_held()
        self.await_checkpoint(job)
        absences = [self.scratch / name for name in ("no-m0", "no-m1", "no-m2", "stuck-m3")]
        for absence in absences:
            absence.touch()
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        eventually("only m3 is left", lambda: "has not yet called troth::run" in self.job(job)["waiting"])
        for machine in machines:
            absences[machine].unlink()
        self.release()
        return self.wait(job)

    def test_a_library_that_returns_while_a_part_is_missed_costs_no_checkpoint(self) -> None:
        self.assertGreater(self.with_a_library_back_on(0, 1, 2, 3)["restored_tasks"], 0)

    def test_a_job_goes_on_though_its_checkpoints_holders_can_never_start_it(self) -> None:
        self.assertEqual(self.with_a_library_back_on(3)["machines"], 1)

    def test_a_library_that_was_away_everywhere_may_return_on_only_some_machines(self) -> None:
        self.up(3)
        job = self.submit_held()
        self.await_checkpoint(job)
        absences = [self.scratch / f"no-m{number}" for number in range(3)]
        for absence in absences:
            absence.touch()
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        eventually("all have been tried", lambda: self.job(job)["attempts"] > 6)
        for absence in absences[1:]:
            absence.unlink()
        self.release()
        eventually("it is done", lambda: self.job(job)["state"] == "done")
        self.assertGreater(self.wait(job)["restored_tasks"], 0)

    def test_crashes_on_one_machine_do_not_fail_a_job_while_a_sound_one_is_away(self) -> None:
        self.up(3)
        job = self.submit_held("--crashes-on", "m0", "--no-start-on", "m1")
        eventually("a checkpoint commits", lambda: self.job(job).get("checkpoints"))
        self.assert_outlives_the_reboot_of("m2", job)


class MemoryTest(ClusterTest):
    def lose_a_machine(self, job: str) -> tuple[str, int]:
        self.await_checkpoint(job)
        status = self.status()
        victim = next(each for each in status["machines"] if each["name"] != status["coordinator"])
        os.kill(victim["keeper_pid"], signal.SIGSTOP)
        eventually("it says why", lambda: f"waiting for {victim['name']}" in self.job(job)["waiting"])
        self.assertIn("out of memory", self.job(job)["waiting"])
        return victim["name"], victim["keeper_pid"]

    def test_a_job_that_no_longer_fits_waits_for_its_machine(self) -> None:
        self.up(3)
        job = self.submit_held("--fits-on", 3)
        os.kill(self.lose_a_machine(job)[1], signal.SIGCONT)
        self.release()
        report = self.wait(job)
        self.assertEqual((report["attempts"], report["machines"]), (3, 3))
        self.assertGreater(report["restored_tasks"], 0)

    def test_a_lost_part_that_no_survivor_has_room_for_is_shared_out(self) -> None:
        self.up(6, "--memory", "64M")
        self.environment["TROTH_CHECKPOINT_MS"] = "300"
        values = 6 * 140  # 55% of the budget, so that two parts are more than one machine's
        job = self.troth("submit", "--", BIN.parent / "tests/hoarder", values, self.release_file).strip()
        eventually("all are made", lambda: self.job(job)["tasks"] > values)
        for attempt in (1, 2):
            self.await_checkpoint(job, attempt)
            self.await_checkpoint(job, attempt)
            status = self.status()
            up = [each["name"] for each in status["machines"] if each["state"] == "up"]
            self.kill_machines(next(name for name in up if name != status["coordinator"]))
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"], report["machines"]), (str(values), 3, 4))
        self.assertGreater(report["restored_tasks"], values)

    def test_it_fails_once_that_machine_is_forgotten(self) -> None:
        self.up(3)
        job = self.submit_held("--fits-on", 3)
        self.troth("forget", self.lose_a_machine(job)[0])
        self.assertIn("out of memory", self.wait(job, "failed")["error"])

    def test_a_checkpoint_that_does_not_fit_gives_way_to_the_root(self) -> None:
        self.up(2)
        job = self.submit_held("--fits-only-from-root")
        self.await_checkpoint(job)
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        self.await_checkpoint(job, attempt=3)
        self.release()
        self.assertEqual(self.wait(job)["restored_tasks"], 0)

    def test_a_job_that_never_fitted_fails_at_once(self) -> None:
        self.up(2)
        self.assertEqual(self.wait(self.submit("--fits-on", 3), "failed")["attempts"], 1)
