"""Jobs do not wait for each other, nor for machines that they cannot get."""

import contextlib
import os
import random
import re
import signal

from harness import ClusterTest, eventually


def everywhere(option: str, machines: int) -> list[str]:
    return [word for index in range(machines) for word in (option, f"m{index}")]


class SweepTest(ClusterTest):
    def test_jobs_that_crash_side_by_side_all_fail(self) -> None:
        self.up(2)
        self.submit_held()
        jobs = [self.submit("--crash", options=("--machines", 1)) for _ in range(2)]
        self.release()
        eventually("they have failed", lambda: all(self.job(job)["state"] == "failed" for job in jobs))
        self.wait(self.submit())

    def test_every_job_of_a_generated_queue_ends_as_it_would_alone(self) -> None:
        self.up(3)
        self.submit_held()
        dice = random.Random(1)
        kinds = [[], ["--crash"], everywhere("--no-start-on", 3), ["--dies-on", "m1"], ["--fits-on", "2"]]
        expected = {}
        for kind in dice.sample(kinds * 3, 15):
            machines = dice.choice((1, 1, 2, 3))
            fails = kind in kinds[1:3] or (kind == kinds[4] and machines == 1)
            job = self.submit(*kind, "--rounds", 1, options=("--machines", machines))
            expected[job] = "failed" if fails else "done"
        self.release()
        for job, state in expected.items():
            self.wait(job, state)


class ReturnTest(ClusterTest):
    def test_after_down_and_up_a_job_goes_back_to_the_machines_with_its_checkpoint(self) -> None:
        self.up(4)
        first = self.submit_held(options=("--machines", 2))
        job = self.submit_held(options=("--machines", 2))
        self.await_checkpoint(job)
        self.troth("cancel", first)
        self.troth("down")
        self.troth("up")
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0)

    def test_a_spare_of_another_build_does_not_fail_the_job(self) -> None:
        self.up(3)
        job = self.submit_held("--odd-machine", "m1", options=("--machines", 1))
        self.await_checkpoint(job)
        self.kill_machines("m0")
        self.release()
        self.assertEqual(self.wait(job)["result"], "hello")

    def test_a_job_waits_for_the_only_machine_of_its_build_until_that_is_forgotten(self) -> None:
        self.up(3)
        job = self.submit_held("--odd-machine", "m0", options=("--machines", 1))
        self.await_checkpoint(job)
        self.kill_machines("m0")
        eventually("it says why", lambda: "waiting for m0" in self.job(job).get("waiting", ""))
        self.wait(self.submit())
        self.troth("forget", "m0")
        self.assertIn("is refused", self.wait(job, "failed")["error"])

    def test_a_job_that_needs_a_retiring_machine_ends_there_first(self) -> None:
        self.up(3)
        job = self.submit_held("--fits-on", 3)
        self.await_checkpoint(job)
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m2") as retiring:
            self.await_checkpoint(job, attempt=3)
            self.assertTrue(self.machine("m2")["retiring"])
            self.release()
            self.assertEqual(self.wait(job)["machines"], 3)
            self.assertEqual(retiring.communicate()[0], "m2 is retired\n")


class SizeCase(ClusterTest):
    def up_with_one_large(self) -> str:
        self.up(3, "--memory", "128M")
        self.troth("down")
        for name in ("m0", "m1", "m2"):
            self.succeed("keeper", "--dir", self.folder(name), "--detach", *("--memory", "512M") * (name == "m0"))
        self.troth("ready", "--machines", 3)
        job = self.submit_held("--needs-mib", 200, options=("--machines", 1))
        self.await_checkpoint(job)
        return job


class SizeTest(SizeCase):
    def test_a_job_waits_for_the_only_machine_that_is_large_enough(self) -> None:
        job = self.up_with_one_large()
        self.kill_machines("m0")
        eventually("it is judged", lambda: re.search("waiting for m0|'failed'", str(self.job(job))))
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0)
        too_large = self.submit("--needs-mib", 600, options=("--machines", 1))
        self.assertIn("out of memory", self.wait(too_large, "failed")["error"])

    def test_a_job_moves_to_a_free_machine_and_not_beside_another(self) -> None:
        self.up(4)
        jobs = [self.submit_held(options=("--machines", 1)) for _ in range(2)]
        for job in jobs:
            self.await_checkpoint(job)
        self.kill_machines("m0")  # whose spare is m1, which has the other job
        self.await_checkpoint(jobs[0], attempt=2)
        eventually("both run", lambda: sum(len(each["jobs"]) for each in self.status()["machines"]) == 2)
        self.assertEqual(max(len(each["jobs"]) for each in self.status()["machines"]), 1)
        self.release()
        self.assertGreater(self.wait(jobs[0])["restored_tasks"], 0)


class RetiringTest(SizeCase):
    def assert_ends_before_m0_retires(self, job: str) -> None:
        attempts = self.job(job)["attempts"]
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m0") as retiring:

            def is_back() -> bool:
                report = self.job(job)
                last = report["history"][-1]
                runs = report["attempts"] > attempts and last["running_at"] and not last["ended_because"]
                return report["state"] == "failed" or (runs and self.machine("m0")["jobs"] == [job])

            eventually("it has tried the others", is_back)
            self.release()
            self.wait(job)
            self.assertEqual(retiring.communicate()[0], "m0 is retired\n")

    def test_a_job_ends_on_the_only_machine_that_is_large_enough(self) -> None:
        self.assert_ends_before_m0_retires(self.up_with_one_large())

    def test_a_job_ends_on_the_only_machine_that_can_start_it(self) -> None:
        self.up(3)
        job = self.submit_held("--no-start-on", "m1", "--no-start-on", "m2")
        self.await_checkpoint(job)
        self.assert_ends_before_m0_retires(job)

    def test_a_job_ends_on_the_only_machine_of_its_build(self) -> None:
        self.up(3)
        job = self.submit_held("--odd-machine", "m0", options=("--machines", 1))
        self.await_checkpoint(job)
        self.assert_ends_before_m0_retires(job)

    def test_a_job_that_passing_kills_sent_back_leaves_again(self) -> None:
        self.up(2)
        job = self.submit_held("--stops-saving-while", self.scratch / "pause", options=("--machines", 1))
        self.await_checkpoint(job)
        (self.scratch / "pause").mkdir()
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m0") as retiring:
            eventually("it is retiring", lambda: self.machine("m0")["retiring"])
            os.kill(self.node_pid("m0"), signal.SIGKILL)
            killed: set[int] = set()
            while len(killed) < 3:
                pid = eventually("it runs on m1", lambda: set(self.machine("m1")["node_pids"]) - killed).pop()
                os.kill(pid, signal.SIGKILL)
                killed.add(pid)
            eventually("it is back", lambda: self.machine("m0")["node_pids"])
            (self.scratch / "pause").rmdir()
            self.assertEqual(retiring.communicate()[0], "m0 is retired\n")
        self.release()
        self.wait(job)

    def test_a_spare_that_is_retiring_and_busy_gives_the_checkpoint(self) -> None:
        self.up(4)
        job = self.submit_held("--stops-saving-while", self.scratch / "pause", options=("--machines", 1))
        self.submit_held(options=("--machines", 1, "--no-checkpoints"))
        self.await_checkpoint(job)
        (self.scratch / "pause").mkdir()
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m1"):
            eventually("it is retiring", lambda: self.machine("m1")["retiring"])
            self.kill_machines("m0")
            (self.scratch / "pause").rmdir()
            self.await_checkpoint(job, attempt=2)
            self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
            self.release()
            self.assertNotIn(0, [attempt["checkpoint"] for attempt in self.wait(job)["history"][1:]])

    def test_two_machines_that_have_both_copies_of_a_part_retire_together(self) -> None:
        self.up(4)
        job = self.submit_held()
        self.await_checkpoint(job)
        retire = ("retire", "--dir", self.dir, "--timeout", 80)
        with contextlib.ExitStack() as commands:
            both = [commands.enter_context(self.start(*retire, name)) for name in ("m1", "m3")]
            self.assertEqual([each.communicate()[0] for each in both], ["m1 is retired\n", "m3 is retired\n"])
        self.release()
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in self.wait(job)["history"][1:]])

    def test_a_machine_whose_partner_dies_gives_its_parts_before_it_retires(self) -> None:
        self.up(4)
        job = self.submit_held("--stops-saving-while", self.scratch / "pause")
        self.await_checkpoint(job)
        (self.scratch / "pause").mkdir()
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m1") as retiring:
            eventually("it is retiring", lambda: self.machine("m1")["retiring"])
            self.kill_machines("m3")
            (self.scratch / "pause").rmdir()
            self.assertEqual(retiring.communicate()[0], "m1 is retired\n")
        self.release()
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in self.wait(job)["history"][1:]])

    def test_jobs_are_done_while_a_retirement_waits_for_a_machine_that_is_down(self) -> None:
        self.up(3)
        self.kill_machines("m2")
        eventually("the catalog is without it", lambda: self.status()["catalog"]["holders"] == ["m0", "m1"])
        self.wait(self.submit())
        with self.start("retire", "--dir", self.dir, "--timeout", 80, "m0") as retiring:
            eventually("it is retiring", lambda: self.machine("m0")["retiring"])
            self.wait(self.submit(options=("--timeout", 30)))
            self.succeed("keeper", "--dir", self.folder("m2"), "--detach")
            self.assertEqual(retiring.communicate()[0], "m0 is retired\n")


class ReportTest(ClusterTest):
    def test_a_cancelled_job_reports_what_it_had(self) -> None:
        self.up(2)
        job = self.submit_held()
        eventually("it has been measured", lambda: self.job(job)["cpu_seconds"])
        self.await_checkpoint(job)
        self.troth("cancel", job)
        report = self.wait(job, "cancelled")
        self.assertEqual(report["machines"], 2)
        for key in ("cores", "start_seconds", "peak_bytes"):
            self.assertGreater(report[key], 0, key)

    def test_start_seconds_outlasts_a_first_attempt_that_never_ran_and_a_coordinator(self) -> None:
        self.up(2)
        job = self.submit_held("--no-start-on", "m0")
        self.await_checkpoint(job)
        self.troth("down")
        self.troth("up")
        self.release()
        report = self.wait(job)
        self.assertAlmostEqual(
            report["submitted_at"] + report["start_seconds"], report["history"][1]["running_at"], delta=1
        )


class TrialTest(ClusterTest):
    def test_a_job_whose_checkpoint_does_not_fit_on_the_survivors_runs_there_from_its_root(self) -> None:
        self.up(3)
        job = self.submit_held("--fits-only-from-root")
        eventually("it has come some way", lambda: self.job(job)["checkpoints"] > 5)
        self.kill_machines(next(name for name in ("m1", "m2") if name != self.status()["coordinator"]))
        self.await_checkpoint(job, attempt=3)
        self.assertGreater(self.job(job)["tasks"], 3)  # so the old checkpoint stayed until then
        self.release()
        report = self.wait(job)
        self.assertEqual((report["attempts"], report["machines"], report["restored_tasks"]), (3, 2, 0))
