"""Open bugs of groups whose links are cut."""

from bugs import TRIGGER, within
from crews.test_cut_crews import CutCrewCase

ISOLATED = True


class CutGroupTest(CutCrewCase):
    def test_a_held_jobs_group_does_not_run_on_a_machine_that_is_cut_off(self) -> None:
        job = self.begin_groups()
        group, machine = self.far_group()
        door = ("--connect", f"{self.host(self.root())}:7000")
        if TRIGGER:
            self.split([machine])
        self.troth("hold", *door, job)
        steps = len(self.steps(group))
        self.assertFalse(within(20, lambda: len(self.steps(group)) > steps + 100), "its tasks went on")
