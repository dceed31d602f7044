"""Programs that work when they are run directly, and not under `troth run`."""

from bugs import BUILT, TRIGGER, BugTest

RUN = ("run", "--nodes", "1", "--workers", "1", "--")


class RunTest(BugTest):
    def test_a_forked_child_does_not_see_what_its_parent_writes_later(self) -> None:
        read = self.succeed("run", "--nodes", 2 if TRIGGER else 1, "--workers", 1, "--", BUILT / "forked_reader")
        self.assertEqual(read.strip(), "1", "the child's buffer has changed")

    def test_a_second_run_replaces_the_output_that_an_argument_names(self) -> None:
        for text in ("first", "second") if TRIGGER else ("second",):
            self.succeed(*RUN, BUILT / "pen_pal", "write", "table.csv", text)
