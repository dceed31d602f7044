"""A restored trunk asks for its groups again only once it is quiet. They are under way meanwhile."""

from harness import eventually
from rounds.test_rounds import RoundsCase


class BusyTrunkCase(RoundsCase):
    def begin_groups(self, shape: str) -> str:
        """Returns once the trunk of busy_trunk.cpp has been restored on one machine."""
        self.environment["TROTH_CHECKPOINT_MS"] = "1000000"
        self.up(4, "--memory", "128M", "--grace", 1000)
        if shape == "large":
            self.kill_machines("m0")
            self.succeed("keeper", "--dir", self.folder("m0"), "--detach", "--memory", "256M")
        self.troth("ready", "--machines", 4)
        for chain in ("first", "other", "trunk"):
            (self.scratch / chain).touch()
        job = self.launch("busy_trunk", self.scratch, shape)
        eventually("it narrows", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == 1)
        self.await_more(200, "other")
        return job

    def make_busy(self, shape: str) -> str:
        job = self.begin_groups(shape)
        self.end("first")
        eventually("it widens", lambda: len({step.process for step in self.steps("trunk")}) > 1)
        return job

    def await_more(self, count: int, prefix: str) -> None:
        self.await_steps(len(self.steps(prefix)) + count, prefix)

    def assert_first_runs_ended_first(self, first_runs: set[int]) -> None:
        for group in ("other1", "other2"):
            is_later = [int(step.process) not in first_runs for step in self.steps(group)]
            self.assertTrue(is_later == sorted(is_later), f"{group} ran twice at once")

    def assert_none_began_again(self, job: str) -> None:
        for chain in ("first", "other", "trunk"):
            (self.scratch / chain).unlink(missing_ok=True)
        report = self.wait(job)
        self.assertEqual([len(self.steps(f"other{index}.0 ")) for index in (1, 2)], [1, 1], "a group began again")
        self.assertEqual((report["result"], report["groups"]["left"], report["groups"]["given_up"]), ("3", 0, ""))


class BusyTrunkTest(BusyTrunkCase):
    def test_stages_that_are_under_way_do_not_start_in_the_trunk_too(self) -> None:
        job = self.make_busy("stages")
        self.await_more(600, "other")
        self.assert_none_began_again(job)

    def test_groups_stop_before_they_run_beside_droppable_work(self) -> None:
        job = self.make_busy("droppable")
        first_runs = {int(step.process) for step in self.steps("other")}
        # A group that lags moves, which ends its first process too.
        eventually("they are given up", lambda: self.job(job)["groups"]["given_up"])
        eventually("they have stopped", lambda: not first_runs & set(self.processes()))
        self.end("other", "trunk")
        self.assertIn("droppable", self.wait(job)["groups"]["given_up"])
        self.assert_first_runs_ended_first(first_runs)
        steps = self.steps("other")
        last_places = {step.name: place for place, step in enumerate(steps)}
        in_trunk = min(last_places["other1.0"], last_places["other2.0"])
        in_groups = {int(step.process) for step in steps[:in_trunk]}
        self.assertLessEqual(first_runs, in_groups)
        self.assertEqual([step for step in steps[in_trunk:] if int(step.process) in in_groups], [])

    def test_arguments_that_share_a_small_buffer_are_the_same_after_a_restore(self) -> None:
        self.assert_none_began_again(self.begin_groups("shared"))


class QuietTrunkTest(BusyTrunkCase):
    def test_stages_that_are_under_way_stay_so_when_a_later_one_forms_no_group(self) -> None:
        job = self.make_busy("kept")
        self.end("trunk")
        self.await_more(600, "other")
        self.assert_none_began_again(job)

    def test_a_restore_starts_no_group_on_the_machine_that_has_loaded_it(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "500"
        self.up(4, "--memory", "64M")
        self.troth("ready", "--machines", 4)
        (self.scratch / "stay").touch()
        job = self.launch("laden_groups", self.scratch)
        self.await_steps(800)
        self.await_checkpoint(job)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.kill_machines("m0")
        eventually("it is restored", lambda: self.job(job)["history"][1]["running_at"])
        self.await_more(600, "")
        self.end("stay")
        report = self.wait(job)
        self.assertEqual((report["result"], report["groups"]["done"]), ("40", 40))

    def test_groups_stop_before_they_run_in_a_trunk_with_a_smaller_budget(self) -> None:
        job = self.begin_groups("large")
        first_runs = {int(step.process) for step in self.steps("other")}
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.kill_machines("m0")
        for group in ("other1", "other2"):
            eventually("it runs in the trunk", lambda: len(self.steps(f"{group}.20 ")) > 1)
        self.end("first", "other", "trunk")
        self.assertEqual(self.wait(job)["result"], "3")
        self.assert_first_runs_ended_first(first_runs)
