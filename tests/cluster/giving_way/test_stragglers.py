"""A job that cannot save keeps a retiring coordinator, and no other job."""

from giving_way.test_giving_way import RaceCase
from harness import PATIENCE_SECONDS, eventually


class StragglerTest(RaceCase):
    def test_other_jobs_go_on_and_the_coordinator_leaves_once_it_has_saved(self) -> None:
        self.up(4)
        stuck = self.submit_held("--stops-saving-while", pause := self.scratch / "pause", options=("--machines", 1))
        self.await_checkpoint(stuck)
        pause.mkdir()
        other = self.race("--machines", 1)
        coordinator = self.settle()["coordinator"]
        with self.start("retire", "--dir", self.dir, coordinator) as retiring:
            self.addCleanup(retiring.kill)
            eventually("the other stops", lambda: self.job(other)["waiting"] == "the coordinator is leaving")
            try:
                self.await_legs()
                self.assertEqual((retiring.poll(), self.job(stuck)["attempts"]), (None, 1))
            finally:
                pause.rmdir()
            self.assertEqual(retiring.wait(PATIENCE_SECONDS), 0)
        self.assert_nothing_repeated(other)
        self.wait(stuck)
