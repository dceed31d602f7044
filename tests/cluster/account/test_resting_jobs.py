"""A job that does not run keeps the machines that it cannot do without."""

from giving_way.test_giving_way import RaceCase
from harness import BIN, eventually


class RestingJobTest(RaceCase):
    def assert_stays(self, machine: str, why: str) -> None:
        def is_told() -> bool:
            status, _, errors = self.attempt("retire", "--dir", self.dir, "--timeout", 3, machine)
            self.assertEqual(status, 1)
            return why in errors

        eventually("retire says why", is_told)

    def test_one_that_has_never_run_keeps_as_many_as_it_asks_for(self) -> None:
        self.up(3)
        blocker = self.submit_held()
        self.troth("hold", job := self.submit(options=("--machines", "3:3")))
        self.troth("cancel", blocker)
        self.assert_stays("m2", "cannot go on with the machines that stay")
        self.troth("resume", job)
        self.wait(job)
        self.troth("retire", "m2")

    def test_one_that_is_held_keeps_the_memory_for_its_checkpoint(self) -> None:
        self.up(2, "--memory", "100M")
        job = self.troth("submit", "--", BIN.parent / "tests/small_hoard", 50).strip()
        eventually("it has made its values", lambda: self.job(job)["emitted_files"] == 2)
        self.troth("hold", job)
        self.assert_stays("m1", "has saved more than the machines that stay have memory for")
        self.troth("resume", job)
        self.troth("send", job, "go", "/dev/null")
        self.wait(job)
