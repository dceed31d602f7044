"""What still lets a job take another's checkpoint."""

import test_resume


class ResumingTest(test_resume.ResumeTest):
    def test_a_file_that_another_program_finds_by_itself_counts(self) -> None:
        launcher = self.script(f"#!/bin/sh\nexec GUEST $(find {self.scratch} -name 'se*d' | xargs cat)")
        self.seed.write_text("1")
        self.preempt(launcher)
        self.seed.write_text("2")
        self.assertEqual(self.finish(launcher)[0], "2", "it gave another job's answer")
