"""Open bugs of groups whose links are cut."""

import subprocess

from bugs import TRIGGER, BugTest, within
from harness import eventually
from test_isolated import IsolatedCase

ISOLATED = True


class CutGroupTest(BugTest, IsolatedCase):
    def machine_of(self, group: str) -> str:
        return subprocess.check_output(["ip", "netns", "identify", self.steps(group)[-1].process], text=True).strip()

    def runs_overlap(self, group: str) -> bool:
        """Two runs that take turns keep going back in the trail. A restart does so once."""
        numbers = [int(step.name.partition(".")[2]) for step in self.steps(group)]
        return sum(later <= earlier for earlier, later in zip(numbers, numbers[1:])) > 50

    def test_a_group_that_is_cut_off_from_its_root_does_not_run_twice_at_once(self) -> None:
        self.up_apart(5)
        if self.status()["coordinator"] == "m0":  # or the root would be there
            self.await_checkpoint(self.submit_held(options=("--machines", 1)))
        (self.scratch / "other").touch()
        self.launch("busy_trunk", self.scratch, "marked", options=("--machines", 4))
        groups = ("other1", "other2")
        for group in groups:
            self.await_steps(300, group)
        root = eventually("it offers", lambda: list(self.dir.glob("machines/*/work/*.offered")))[0].parents[1].name
        if TRIGGER:
            others = sorted({*map(self.machine_of, groups)} & {*self.bystanders()} - {root})[:1]
            self.mute([root], others)
            self.mute(others, [root])
        self.assertFalse(within(40, lambda: any(map(self.runs_overlap, groups))), "two runs went on at once")
