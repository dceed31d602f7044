"""What still lets a job take another's checkpoint, or miss its own."""

import test_resume
import test_resume_changes


class ResumingTest(test_resume_changes.StepsTest):
    def test_a_file_that_is_sought_without_the_c_library_counts(self) -> None:
        command = (test_resume.GUEST, self.scratch, "kernel")
        self.preempt(*command)
        self.seed.touch()
        self.assertEqual(self.finish(*command)[0], "2", "it gave another job's answer")

    def test_a_checked_file_counts_if_it_is_overwritten_while_the_job_has_it_open(self) -> None:
        command = self.steps("size keep-open log")
        self.preempt(*command, meanwhile=self.overwrite)
        self.assertEqual(self.finish(*command)[0], "7", "it gave another job's answer")

    def test_a_job_resumes_though_it_was_killed_as_it_wrote_a_checked_log(self) -> None:
        command = self.steps("size keep-open log", None)
        self.preempt(*command, kills=True)
        self.assertTrue(self.finish(*command)[1], "it started from its root")

    def test_a_job_resumes_though_it_set_the_mode_of_its_checked_output(self) -> None:
        command = self.steps("exists write private", None)
        self.preempt(*command)
        self.assertTrue(self.finish(*command)[1], "it started from its root")
