"""Open bugs of groups whose links are cut."""

from bugs import TRIGGER, BugTest, within
from harness import eventually
from test_isolated import IsolatedCase

ISOLATED = True


class CutGroupTest(BugTest, IsolatedCase):
    def runs_overlap(self, group: str) -> bool:
        processes = [step.process for step in self.steps(group)]
        return processes != sorted(processes, key=list(dict.fromkeys(processes)).index)

    def test_a_group_that_is_cut_off_from_its_root_does_not_run_twice_at_once(self) -> None:
        self.up_apart(5)
        if self.status()["coordinator"] == "m0":  # or the root would be there
            self.await_checkpoint(self.submit_held(options=("--machines", 1)))
        for chain in ("first", "other"):
            (self.scratch / chain).touch()
        self.launch("busy_trunk", self.scratch, "marked", options=("--machines", 4))
        groups = ("first0", "other1", "other2")
        for group in groups:
            self.await_steps(300, group)
        root = eventually("it offers", lambda: list(self.dir.glob("machines/*/work/*.offered")))[0].parents[1].name
        if TRIGGER:
            others = [name for name in self.bystanders() if name != root][-2:]
            self.mute([root], others)
            self.mute(others, [root])
        self.assertFalse(within(40, lambda: any(map(self.runs_overlap, groups))), "two runs went on at once")
