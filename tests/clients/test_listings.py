"""What `troth jobs`, `status` and `why` print."""

from courier_case import COURIER, TROTH, CourierCase
from harness import eventually
from sweeps import SweepCase

ECHO_JOB = COURIER.with_name("echo_job")


class ListingTest(CourierCase):
    def test_no_character_is_cut_in_half(self) -> None:
        self.up()
        for lead in ("", "x"):
            for count in (12, 1000):
                self.wait(self.troth("submit", ECHO_JOB, "fail", lead + "измерение" * count).strip(), "failed")
        for command in (("jobs",), ("status",), ("status", "--json")):
            printed = self.execute(TROTH, *command, "--dir", self.dir, encoding="utf-8", errors="replace").stdout
            self.assertIn("измерение", printed)
            self.assertNotIn("\ufffd", printed)


class WhyTest(SweepCase):
    def test_it_names_the_task_that_holds_up_each_group(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, gate_within=True)
        self.await_steps(2)

        def names_gates() -> bool:
            groups = self.troth("why", job).split("In the group on ")[1:]
            return len(groups) == 2 and all("gate" in group for group in groups)

        eventually("it looks inside", names_gates)
