"""What still lets a job take another's checkpoint."""

import test_resume


class ResumingTest(test_resume.ResumeTest):
    def test_a_file_that_is_sought_without_the_c_library_counts(self) -> None:
        command = (test_resume.GUEST, self.scratch, "kernel")
        self.preempt(*command)
        self.seed.touch()
        self.assertEqual(self.finish(*command)[0], "2", "it gave another job's answer")

    def test_the_size_of_a_file_that_is_appended_to_counts(self) -> None:
        command = (test_resume.GUEST, self.scratch, "size", "appended")
        self.give_size("1")
        self.preempt(*command)
        self.give_size("2")
        self.assertEqual(self.finish(*command)[0], "2", "it gave another job's answer")
