"""Programs that work when they are run directly, and not under `troth run`."""

from bugs import BUILT, TRIGGER, BugTest

RUN = ("run", "--nodes", "1", "--workers", "1", "--")


class RunTest(BugTest):
    def test_a_second_run_replaces_the_output_that_an_argument_names(self) -> None:
        for text in ("first", "second") if TRIGGER else ("second",):
            self.succeed(*RUN, BUILT / "pen_pal", "write", "table.csv", text)
