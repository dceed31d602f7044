"""Changes that `troth run --resume` does not notice."""

from bugs import TRIGGER
from harness import PATIENCE_SECONDS
from test_resume import GUEST, AllocationTest


class UnseenFileTest(AllocationTest):
    def test_a_resumed_job_does_not_answer_for_a_file_that_only_a_child_has_read(self) -> None:
        self.seed.write_text("monday")
        how = f"word $(cat {self.seed})" if TRIGGER else f"file {self.seed}"
        self.command = (self.script(f"exec {GUEST} {self.scratch} {how}"),)
        self.preempt()
        self.seed.write_text("tuesday")
        output = self.allocate().communicate(timeout=PATIENCE_SECONDS)[0]
        self.assertFalse("monday" in output, "it gave the old file's answer")
