"""Changes that `troth run --resume` does not notice."""

from bugs import TRIGGER
from harness import PATIENCE_SECONDS
from test_resume import GUEST, AllocationTest


class ResumingTest(AllocationTest):
    def test_a_resumed_job_does_not_answer_for_a_file_that_has_changed(self) -> None:
        self.seed.write_text("monday")
        self.command = (GUEST, self.scratch, "file", self.seed)
        if TRIGGER:  # no argument names the file, so it is no input
            self.command = (self.script("exec " + " ".join(map(str, self.command))),)
        self.preempt()
        self.seed.write_text("tuesday")
        output = self.allocate().communicate(timeout=PATIENCE_SECONDS)[0]
        self.assertFalse("monday" in output, "it gave the old file's answer")
