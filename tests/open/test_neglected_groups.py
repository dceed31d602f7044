"""Open bugs of groups that a restored trunk has forgotten."""

import os
import signal

from bugs import TRIGGER
from harness import eventually
from rounds.test_busy_trunks import BusyTrunkCase


class NeglectTest(BusyTrunkCase):
    def test_groups_give_way_after_the_roots_machine_has_left(self) -> None:
        job = self.make_busy("marked")
        (offered,) = self.dir.glob("machines/*/work/*.offered")
        keeper = self.machine(offered.parents[1].name)["keeper_pid"]
        os.kill(keeper, signal.SIGTERM)
        eventually("it has left", lambda: keeper not in self.processes())
        self.await_more(100, "trunk")
        self.await_more(600, "other")
        self.troth("hold", job)
        self.end("trunk")
        self.troth("resume", job)
        self.await_more(200, "other")
        self.assert_none_began_again(job)
        self.assertLess(self.repeats("other"), 100)
        self.assertEqual(self.wait(job)["groups"]["done"], 3)

    def test_a_hold_saves_the_results_of_groups_that_ended_beside_a_busy_trunk(self) -> None:
        job = self.make_busy("marked")
        self.end("other")
        eventually("they have ended", lambda: self.job(job)["groups"]["running"] == 0)
        self.troth("hold", job)
        self.troth("down")
        self.troth("up")
        self.troth("resume", job)
        self.assert_none_began_again(job)

    def hold_once_the_first_has_ended(self, shape: str) -> None:
        job = self.begin_groups(shape)
        if TRIGGER:
            self.end("trunk", "first")
            self.await_steps(8, "trunk")
        self.await_more(100, "other")
        self.troth("hold", job)
        self.troth("resume", job)
        self.await_more(100, "other1")
        self.assert_none_began_again(job)

    def test_a_running_group_outlasts_a_restore_after_its_reader_has_become_ready(self) -> None:
        self.hold_once_the_first_has_ended("tied")

    def test_a_running_group_outlasts_a_restore_after_the_trunk_has_let_go_of_its_future(self) -> None:
        self.hold_once_the_first_has_ended("unread")

    def test_a_running_group_outlasts_a_restore_if_its_arguments_share_another_machines_buffer(self) -> None:
        self.assert_none_began_again(self.begin_groups("remote" if TRIGGER else "marked"))

    def test_the_tasks_of_a_group_whose_result_is_given_again_do_not_count_as_rerun(self) -> None:
        job = self.begin_groups("marked")
        self.await_steps(300, "first")
        self.end("trunk", "first")
        self.await_steps(8, "trunk")
        self.await_more(200, "other")
        if TRIGGER:
            os.kill(int(self.steps("trunk")[0].process), signal.SIGKILL)
            self.await_steps(16, "trunk")
        self.end("other")
        self.assertLess(self.wait(job)["tasks_rerun"], self.repeats() + 100, "they were counted")
