"""Programs that work when they are run directly, and not under `troth run`."""

import subprocess

from bugs import BUILT, TRIGGER, BugTest, within
from harness import BIN

RUN = ("run", "--nodes", "1", "--workers", "1", "--")


class RunTest(BugTest):
    def test_a_forked_child_does_not_see_what_its_parent_writes_later(self) -> None:
        read = self.succeed("run", "--nodes", 2 if TRIGGER else 1, "--workers", 1, "--", BUILT / "forked_reader")
        self.assertEqual(read.strip(), "1", "the child's buffer has changed")

    def test_a_second_run_replaces_the_output_that_an_argument_names(self) -> None:
        for text in ("first", "second") if TRIGGER else ("second",):
            self.succeed(*RUN, BUILT / "pen_pal", "write", "table.csv", text)

    def test_a_program_that_reads_only_a_line_ends_although_its_pipe_stays_open(self) -> None:
        self.release()
        command = [BIN / "troth", *RUN, BUILT / "seeded_guest", self.scratch, "stdin"]
        run = subprocess.Popen(command, env=self.environment, cwd=self.scratch, stdin=subprocess.PIPE, bufsize=0)
        self.enterContext(run)
        self.addCleanup(run.kill)
        run.stdin.write(b"7\n")
        if not TRIGGER:
            run.stdin.close()
        self.assertTrue(within(5, lambda: run.poll() == 0), "it waits for the end of the pipe")
