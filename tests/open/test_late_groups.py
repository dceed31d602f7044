"""A group whose machines are away for a moment."""

from bugs import TRIGGER, BugTest, within
from harness import eventually


class LateGroupTest(BugTest):
    def test_a_group_waits_for_both_of_its_holders_to_return(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(6)
        job = self.sweep(groups=4, steps=1000000)
        eventually("its groups have saved", lambda: (self.job(job)["groups"] or {})["checkpoints"] >= 40)
        needed = {self.status()["coordinator"], "m0", self.job(job)["input_copies"][0]["machine"]}
        notes = list(self.dir.glob(f"machines/*/checkpoints/{job}%*/group"))
        pairs = ({note.parents[2].name for note in notes if note.parent.name == each.parent.name} for each in notes)
        holders = sorted(next(pair for pair in pairs if len(pair) == 2 and not pair & needed))
        self.kill_machines(*(holders if TRIGGER else holders[:1]))

        def has_begun_again() -> bool:
            return any("starts afresh" in log.read_text() for log in self.dir.glob("machines/*/keeper.log"))

        self.assertFalse(within(8, has_begun_again), "it went back to its start")
