"""Groups keep their work and their count when their trunk stops."""

import os
import signal

from harness import eventually
from sweeps import SweepCase


class RoundsCase(SweepCase):
    def rounds(self, *stages: str, is_wide: bool = False, machines: int = 3) -> str:
        """Submits two_rounds.cpp, whose `stages` last until they are ended. It makes only final cuts."""
        self.environment.setdefault("TROTH_CHECKPOINT_MS", "1000000")
        self.up(machines, "--memory", "128M")
        self.troth("ready", "--machines", machines)
        for stage in stages:
            (self.scratch / stage).touch()
        return self.launch("two_rounds", self.scratch, 40 if is_wide else 0)

    def await_attempt(self, job: str, index: int) -> None:
        eventually("it runs", lambda: self.job(job)["history"][index]["running_at"])

    def end(self, *stages: str) -> None:
        for stage in stages:
            (self.scratch / stage).unlink()


class RoundsTest(RoundsCase):
    def test_a_round_that_ended_before_a_hold_is_counted(self) -> None:
        job = self.rounds("between")
        self.await_steps(1, "between")
        self.troth("hold", job)
        self.troth("down")
        self.troth("up")
        self.end("between")
        self.troth("resume", job)
        self.assertEqual(self.wait(job)["groups"]["done"], 6)

    def test_a_job_that_is_left_one_machine_keeps_the_results_that_its_checkpoint_lacks(self) -> None:
        job = self.rounds("busy", is_wide=True)
        self.await_steps(1, "busy")
        eventually("the round is done", lambda: (self.job(job)["groups"] or {})["done"] == 3)
        self.await_checkpoint(self.submit_held(options=("--priority", 5, "--machines", 2)))
        self.end("busy")
        self.assertEqual((self.wait(job)["result"], self.repeats("early")), ("3", 0))

    def test_a_job_that_is_left_one_machine_between_rounds_forms_no_more_groups(self) -> None:
        job = self.rounds("between")
        self.await_steps(1, "between")
        self.troth("hold", job)
        self.await_checkpoint(self.submit_held(options=("--priority", 5, "--machines", 2)))
        self.end("between")
        self.troth("resume", job)
        self.assertEqual(self.wait(job)["groups"]["done"], 3)

    def end_group_during_final_cut(self) -> str:
        job = self.rounds("busy", "early2", is_wide=True)
        self.await_steps(1, "busy")
        self.await_steps(1, "early2")
        self.retiring = self.begin("retire", "m0")
        eventually("the trunk is paused", lambda: self.job(job)["waiting"].startswith("saving its work"))
        self.end("early2")
        eventually("the group has ended", lambda: self.job(job)["groups"]["running"] == 0)
        return job

    def test_a_result_that_comes_during_a_final_cut_reaches_the_next_dispatcher(self) -> None:
        job = self.end_group_during_final_cut()
        before = self.repeats("early")
        self.end("busy")
        self.assertEqual((self.wait(job)["groups"]["done"], self.repeats("early")), (6, before))

    def test_a_hold_saves_a_result_that_came_during_an_earlier_final_cut(self) -> None:
        job = self.end_group_during_final_cut()
        before = self.repeats("early")
        holding = self.begin("hold", job)
        eventually("the hold is recorded", lambda: self.job(job)["held"])
        self.end("busy")
        self.assertEqual((holding.wait(), self.retiring.wait()), (0, 0))
        self.troth("resume", job)
        self.assertEqual((self.wait(job)["groups"]["done"], self.repeats("early")), (6, before))


class TrunksTest(RoundsCase):
    def test_a_trunk_leaves_its_machines_to_its_groups_only_after_its_long_task(self) -> None:
        job = self.rounds("passable", "busy", "early2")
        self.await_steps(1, "busy")
        self.await_steps(len(self.steps("early2")) + 400, "early2")
        self.end("busy")
        eventually("the trunk narrows", lambda: self.job(job)["groups"]["trunk_machines"] == 1)
        self.end("early2")
        self.assertEqual((self.wait(job)["result"], len(self.steps("busy"))), ("3", 2))

    def test_the_history_says_why_a_group_started_again(self) -> None:
        job = self.rounds("early2", is_wide=True)
        self.await_steps(1, "early2")
        os.kill(int(self.steps("early2")[0].process), signal.SIGKILL)
        loss = eventually("it is noted", lambda: self.job(job)["history"][-1]["group_losses"][0])
        self.assertRegex(loss.get("because", ""), r"^on m\d, .*(signal|SIGKILL|killed)")

    def test_a_group_makes_a_final_cut_on_a_machine_that_its_trunk_avoids(self) -> None:
        stages = ("early0", "early1", "early2")
        job = self.rounds(*stages, is_wide=True)
        for stage in stages:
            self.await_steps(50, stage)
        in_groups = {int(step.process) for step in self.steps()}
        known = set(in_groups)
        for attempt in range(3):
            self.await_attempt(job, attempt)
            (node,) = eventually("the trunk's node is known", lambda: set(self.machine("m2")["node_pids"]) - known)
            known.add(node)
            os.kill(node, signal.SIGKILL)
        eventually("its group has left", lambda: not in_groups <= set(self.processes()))
        self.end(*stages)
        missed_deadline = self.wait(job)["groups"]["cut_short"] > 0
        self.assertTrue(self.repeats("early") == 0 or missed_deadline, "it was stopped with no cut")
