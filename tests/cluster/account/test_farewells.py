"""A `troth retire` that is killed can be repeated."""

from giving_way.test_giving_way import RaceCase
from harness import eventually


class FarewellTest(RaceCase):
    def test_it_is_finished_after_the_cluster_has_restarted(self) -> None:
        self.up(4)
        self.settle()
        name = "m3"
        keeper = self.machine(name)["keeper_pid"]
        note = self.dir / f"retiring-{name}"
        with self.start("retire", "--dir", self.dir, name) as command:
            while not (self.folder(name) / "retired").exists() and command.poll() is None:
                pass
            command.kill()
        eventually("it has stopped", lambda: keeper not in self.processes())
        was_cut_short = note.exists()
        self.troth("down")
        self.troth("up")
        if was_cut_short:
            self.troth("retire", name)
        self.assertNotIn(name, self.names())
