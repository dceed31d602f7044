"""A job resumes beside files that it has itself changed, but not once another has changed them."""

import os
import shutil
import threading

from harness import eventually
from test_resume import GUEST, AllocationTest


class StepsTest(AllocationTest):
    def steps(self, steps: str, first: str | None = "x") -> tuple[object, ...]:
        """Returns the command, with the file as it should first find it."""
        for path in self.scratch.glob("seed*"):
            path.unlink()
        if first is not None:
            self.seed.write_text(first)
        return (GUEST, self.scratch, "steps", steps)

    def overwrite(self) -> None:
        self.seed.write_text("x" * 7)

    def replace(self) -> None:
        (self.scratch / "new").write_text("x" * 7)
        (self.scratch / "new").replace(self.seed)

    def give_time(self, time: str) -> None:
        os.utime(self.seed, (int(time), int(time)))


class OthersChangesTest(StepsTest):
    def test_a_file_that_was_replaced_while_the_job_ran_counts(self) -> None:
        for steps, change in (
            ("size append", self.overwrite),
            ("size c-append", self.overwrite),
            ("size remove", self.overwrite),
            ("size keep-open log", self.replace),
            ("size keep-open remove", self.overwrite),
        ):
            with self.subTest(steps):
                command = self.steps(steps)
                self.preempt(*command, meanwhile=change)
                self.assertEqual(self.finish(*command), ("7", False))

    def test_it_counts_though_the_job_has_appended_since(self) -> None:
        def change_in_the_pause() -> None:
            eventually("it has paused", (self.scratch / "started").exists)
            self.overwrite()
            (self.scratch / "go").mkdir()

        command = self.steps("size append pause append")
        changer = threading.Thread(target=change_in_the_pause)
        changer.start()
        self.preempt(*command)
        changer.join()
        self.assertEqual(self.finish(*command), ("8", False))

    def test_a_file_that_was_appended_to_and_has_gone_counts(self) -> None:
        command = self.steps("size append")
        self.preempt(*command)
        self.seed.unlink()
        self.assertEqual(self.finish(*command), ("none", False))

    def test_a_file_that_the_job_found_missing_and_made_counts_once_it_is_edited(self) -> None:
        for steps in ("size write", "size draft", "size keep-open log"):
            with self.subTest(steps):
                command = self.steps(steps, None)
                self.preempt(*command, kills=True)
                self.overwrite()
                self.assertEqual(self.finish(*command), ("7", False))

    def test_a_file_that_is_read_under_its_new_name_counts(self) -> None:
        self.options = ("--id", "mine")
        command = self.steps("rotate read-older", "1")
        self.preempt(*command)
        self.seed.write_text("2")
        self.assertEqual(self.finish(*command), ("2", False))

    def test_the_size_of_a_file_that_is_appended_to_counts(self) -> None:
        for how in ("appended", "ftell", "fstat"):
            with self.subTest(how):
                self.assert_told_apart(self.give_size, GUEST, self.scratch, "size", how)

    def test_a_size_counts_though_a_library_wraps_the_call(self) -> None:
        self.variables["LD_PRELOAD"] = f"{GUEST.parent}/libstat_wrapper_plain.so"
        self.assert_told_apart(self.give_size, GUEST, self.scratch, "size", "lstat")

    def test_a_job_whose_looks_are_hidden_is_not_watched(self) -> None:
        self.variables["LD_PRELOAD"] = f"{GUEST.parent}/libstat_wrapper_hidden.so"
        self.assert_needs_its_name(self.give_size, GUEST, self.scratch, "size", "lstat")

    def test_the_time_of_an_opened_file_counts(self) -> None:
        self.seed.touch()
        for how in ("fstat", "fstatat"):
            with self.subTest(how):
                self.assert_told_apart(self.give_time, GUEST, self.scratch, "time", how)

    def test_the_time_of_a_folder_counts(self) -> None:
        self.seed.mkdir()
        for how in ("stat", "fstat", "library"):
            with self.subTest(how):
                self.assert_told_apart(self.give_time, GUEST, self.scratch, "time", how)


class OwnChangesTest(StepsTest):
    def test_a_job_that_rotates_its_log_resumes(self) -> None:
        for first, result in ((None, "none"), ("x", "1")):
            with self.subTest(first):
                command = self.steps("miss size rotate keep-open log", first)
                self.preempt(*command)
                self.assertEqual(self.finish(*command), (result, True))

    def test_it_resumes_by_name_however_it_ended(self) -> None:
        self.options = ("--id", "mine")
        command = self.steps("rotate keep-open log")
        self.preempt(*command, kills=True)
        self.assertEqual(self.finish(*command), ("none", True))

    def test_one_process_may_remove_what_another_wrote(self) -> None:
        command = self.steps("child-writes read remove", None)
        self.preempt(*command)
        self.assertEqual(self.finish(*command), ("own", True))

    def test_a_job_that_checked_its_output_resumes_after_sigkill(self) -> None:
        for steps in ("write", "c-append", "keep-open", "child-writes size remove", "draft", "threads-append"):
            with self.subTest(steps):
                command = self.steps(f"size {steps}", None)
                self.preempt(*command, kills=True)
                self.assertTrue(self.finish(*command)[1])

    def test_threads_may_race_to_make_checked_files(self) -> None:
        command = self.steps("threads-make", None)
        self.preempt(*command, kills=True)
        self.assertTrue(self.finish(*command)[1])

    def test_a_small_stack_is_enough_to_write_a_file(self) -> None:
        self.release()
        for steps in ("stack", "size stack"):
            with self.subTest(steps):
                self.assertLess(int(self.finish(*self.steps(steps))[0]), 4096)

    def test_a_job_may_ask_about_a_log_that_it_keeps_open(self) -> None:
        for steps in ("size keep-open log", "keep-open size log", "keep-open log tell log", "size reopen"):
            with self.subTest(steps):
                command = self.steps(steps)
                self.preempt(*command)
                self.assertTrue(self.finish(*command)[1])

    def test_main_may_keep_a_checked_log_on_every_machine(self) -> None:
        self.options = ("--machines", "2")
        command = (GUEST, self.scratch, "main", "size keep-open log append")
        self.preempt(*command)
        self.assertTrue(self.finish(*command)[1])

    def test_it_resumes_from_a_run_that_had_itself_resumed(self) -> None:
        command = self.steps("size append")
        shutil.rmtree(self.preempt_twice(*command))
        self.assertEqual(self.finish(*command), ("1", True))

    def test_others_may_write_a_log_whose_size_the_job_does_not_ask(self) -> None:
        command = self.steps("exists append c-append keep-open log")
        self.preempt(*command, meanwhile=self.overwrite, kills=True)
        self.assertEqual(self.finish(*command), ("there", True))

    def test_others_may_fill_a_folder_whose_time_the_job_does_not_learn(self) -> None:
        self.seed.mkdir()
        command = (GUEST, self.scratch, "steps", "make-folders fill-folder")
        self.preempt(*command, meanwhile=(self.seed / "other").touch)
        self.assertEqual(self.finish(*command), ("none", True))

    def test_a_job_may_fill_a_folder_whose_time_it_knows(self) -> None:
        self.seed.mkdir()
        self.give_time("1")
        command = (GUEST, self.scratch, "steps", "stat fill-folder")
        self.preempt(*command)
        self.assertEqual(self.finish(*command), ("none", True))
