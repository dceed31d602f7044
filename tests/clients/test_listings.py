"""What `troth jobs` and `status` print."""

from courier_case import COURIER, TROTH, CourierCase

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
