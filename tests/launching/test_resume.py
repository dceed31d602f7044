"""Which checkpoints `troth run` resumes in a Slurm job of one node, which its variables alone make it."""

import itertools
import json
import os
import pathlib
import shutil
import signal
import subprocess
from typing import Callable

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests/seeded_guest"
NAMED = ("--continue", "--checkpoint-dir", "saved", "--resume", "mine")


class AllocationTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.numbers = itertools.count(1000)
        self.variables: dict[str, str] = {}
        self.options: tuple[str, ...] = NAMED
        self.command: tuple[object, ...] = (GUEST, self.scratch, "word", "1")
        self.typed = ""
        self.seed = self.scratch / "seed"

    def allocate(self) -> "subprocess.Popen[str]":
        number = next(self.numbers)
        own = {"TROTH_CHECKPOINT_MS": 100, "PATH": self.environment["PATH"], "TMPDIR": self.scratch / "tmp"}
        own |= {"SLURM_JOB_ID": number, "SLURMD_NODENAME": f"n{number}", "SLURM_MEM_PER_NODE": 1000 + number}
        options = ("--json", "--nodes", 1, "--workers", 1, *self.options)
        reader, writer = os.pipe()
        os.write(writer, self.typed.encode())
        os.close(writer)
        process = subprocess.Popen(
            list(map(str, (BIN / "troth", "run", *options, "--", *self.command))),
            env={name: str(value) for name, value in (own | self.variables).items() if value != ""},
            cwd=self.scratch,
            stdin=reader,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        os.close(reader)
        self.addCleanup(process.kill)
        return process

    def script(self, line: str) -> pathlib.Path:
        path = self.scratch / "launch"
        path.write_text(f"#!/bin/sh\n{line}\n")
        path.chmod(0o755)
        return path

    def commits(self) -> set[pathlib.Path]:
        return set(self.scratch.glob("saved/*/*/*/*/committed"))

    def start(self) -> "subprocess.Popen[str]":
        """Returns once the job has a checkpoint."""
        shutil.rmtree(self.release_file, ignore_errors=True)
        before = self.commits()
        job = self.allocate()
        eventually("it commits", lambda: self.commits() - before)
        return job

    def preempt(self, how: signal.Signals = signal.SIGTERM) -> None:
        job = self.start()
        job.send_signal(how)
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()

    def finish(self) -> tuple[str, bool]:
        """Returns the result, and whether the job resumed."""
        job = self.allocate()
        output, said = job.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(job.returncode, 0, output + said)
        report = json.loads(output)
        return report["result"], report["restored_tasks"] > 0

    def assert_refused(self, *reasons: str) -> str:
        job = self.allocate()
        said = "".join(job.communicate(timeout=PATIENCE_SECONDS))
        self.assertNotEqual(job.returncode, 0, said)
        for reason in reasons:
            self.assertIn(reason, said)
        return said

    def assert_told_apart(self, give: Callable[[str], object], reason: str) -> None:
        give("1")
        self.preempt()
        give("2")
        self.assert_refused(reason, "another name")
        give("1")
        self.assertEqual(self.finish(), ("1", True))


class NameTest(AllocationTest):
    def test_a_job_resumes_however_its_allocations_ended(self) -> None:
        self.preempt(signal.SIGKILL)
        self.preempt()
        self.assertEqual(self.finish(), ("1", True))
        self.assertEqual(list((self.scratch / "saved").iterdir()), [])
        self.assertEqual(self.finish(), ("1", False))

    def test_it_resumes_outside_slurm_too(self) -> None:
        self.variables["SLURM_JOB_ID"] = ""
        self.variables["SLURMD_NODENAME"] = self.variables["SLURM_MEM_PER_NODE"] = ""
        self.preempt()
        self.assertEqual(self.finish(), ("1", True))

    def test_the_longest_name_serves(self) -> None:
        self.options = (*NAMED[:-1], "n" * 200)
        self.preempt()
        self.assertEqual(self.finish(), ("1", True))

    def test_an_edited_model_is_never_answered_for_unless_its_name_is_given_again(self) -> None:
        model = self.scratch / "troth-run-7/model"
        model.parent.mkdir()
        model.write_text("1")
        self.command = (self.script(f"exec {GUEST} {self.scratch} file {model}"),)
        self.preempt()
        model.write_text("2")
        self.options = ("--checkpoint-dir", "saved")
        self.assert_refused("Add --resume NAME")
        self.options += ("--resume", "edited")
        self.assertEqual(self.finish(), ("2", False))
        model.write_text("1")
        self.options = NAMED
        self.assertEqual(self.finish(), ("1", True))

    def test_a_job_without_checkpoints_needs_no_name(self) -> None:
        self.release()
        self.options = ("--checkpoint-dir", "saved", "--no-checkpoints")
        self.assertEqual(self.finish(), ("1", False))

    def test_a_name_that_could_not_serve_is_refused(self) -> None:
        for self.options, reason in (
            (("--resume", "mine"), "needs a --checkpoint-dir"),
            ((*NAMED, "--dir", "cluster"), "needs a --checkpoint-dir"),
            ((*NAMED, "--no-checkpoints"), "excludes"),
            ((*NAMED[:-1], "a/b"), "letters, digits"),
            ((*NAMED[:-1], ""), "is empty"),
        ):
            self.assert_refused(reason)

    def test_a_running_job_keeps_its_name(self) -> None:
        first = self.start()
        self.command = (GUEST, self.scratch, "word", "2")
        self.assert_refused("another job that is running", "argument 3 has changed")
        self.release()
        self.assertEqual(json.loads(first.communicate(timeout=PATIENCE_SECONDS)[0])["result"], "1")

    def test_a_twin_of_a_running_job_says_that_it_does_not_resume(self) -> None:
        first, twin = self.start(), self.start()
        self.release()
        for job in (first, twin):
            output, said = job.communicate(timeout=PATIENCE_SECONDS)
            report = json.loads(output)
            self.assertEqual((report["result"], report["restored_tasks"]), ("1", 0))
            self.assertEqual("another run with this name" in said, job is twin, said)

    def test_no_run_takes_an_earlier_ones_id_or_answer(self) -> None:
        self.release()
        self.command = (GUEST, self.scratch, "getenv", "SEED")
        self.options = ("--dir", "cluster")
        for self.variables["SEED"] in "12":
            self.assertEqual(self.finish(), (self.variables["SEED"], False))
        for self.options in (("--id", "x"), ("--id", "x", "--dir", "cluster")):
            self.assert_refused("has no --id", "--resume NAME")


class DifferenceTest(AllocationTest):
    def copy_library(self, seed: str, name: str) -> None:
        (self.scratch / "lib").mkdir(exist_ok=True)
        shutil.copyfile(GUEST.parent / f"seed_{seed}/libseed.so", self.scratch / "lib" / name)

    def test_the_program(self) -> None:
        program = self.scratch / "program"
        self.command = (program, *self.command[1:])

        def give(seed: str) -> None:
            program.write_bytes(GUEST.read_bytes() + seed.encode())
            program.chmod(0o755)

        self.assert_told_apart(give, "the program has changed")

    def test_an_argument(self) -> None:
        def give(seed: str) -> None:
            self.command = (*self.command[:-1], seed)

        self.assert_told_apart(give, "argument 3 has changed")

    def test_a_large_input_of_the_same_size_and_time(self) -> None:
        def give(seed: str) -> None:
            self.seed.write_text(seed + " " * (17 << 20))
            os.utime(self.seed, (1, 1))

        self.options += ("--input", "seed")
        self.command = (self.script(f"exec {GUEST} {self.scratch} file {self.seed}"),)
        self.assert_told_apart(give, "the input seed has changed")

    def test_a_file_that_an_argument_names(self) -> None:
        self.command = (GUEST, self.scratch, "file", self.seed)
        self.assert_told_apart(self.seed.write_text, f"the input {self.seed} has changed")

    def test_the_standard_input(self) -> None:
        self.command = (GUEST, self.scratch, "stdin")
        self.assert_told_apart(lambda seed: setattr(self, "typed", seed), "the standard input has changed")

    def test_variables_are_named_and_their_values_are_neither_shown_nor_kept(self) -> None:
        self.options = (*NAMED, "--env", "KEY=first-secret", "--env", "OLD=old-secret")
        self.preempt()
        self.options = (*NAMED, "--env", "KEY=second-secret", "--env", "ADDED=new-secret")
        said = self.assert_refused("variable KEY has changed", "variable OLD is missing", "variable ADDED is new")
        (note,) = self.scratch.glob("saved/*/*/job")
        self.assertNotIn("secret", said + note.read_text())

    def test_an_inherited_variable(self) -> None:
        for name in ("SEED", "SLURM_ARRAY_TASK_ID"):
            self.command = (GUEST, self.scratch, "getenv", name)
            self.assert_told_apart(lambda seed: self.variables.update({name: seed}), f"variable {name} has changed")

    def test_a_global_of_a_linked_library(self) -> None:
        self.variables["LD_LIBRARY_PATH"] = str(self.scratch / "lib")
        self.command = (GUEST, self.scratch, "library")
        self.assert_told_apart(lambda seed: self.copy_library(seed, "libseed.so"), "libseed.so")

    def test_a_global_of_a_library_that_a_task_opened(self) -> None:
        self.command = (GUEST, self.scratch, "plugin", "libplugin.so")
        self.variables["LD_LIBRARY_PATH"] = str(self.scratch / "lib")
        self.assert_told_apart(lambda seed: self.copy_library(seed, "libplugin.so"), "libplugin.so")


class SearchTest(AllocationTest):
    """A task opens late/libplugin.so, and no task that remains after the checkpoint does."""

    def setUp(self) -> None:
        super().setUp()
        self.variables["LD_LIBRARY_PATH"] = f"{self.scratch}/early:{self.scratch}/late"
        self.command = (GUEST, self.scratch, "plugin", "libplugin.so")
        self.install("1", "late/libplugin.so")

    def install(self, seed: str, path: str) -> None:
        (self.scratch / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(GUEST.parent / f"seed_{seed}/libseed.so", self.scratch / path)

    def assert_noticed(self, path: str = "early/libplugin.so") -> None:
        self.preempt()
        self.install("2", path)
        self.assert_refused(path, "another name")
        (self.scratch / path).unlink()
        self.assertEqual(self.finish(), ("1", True))

    def open_through(self, library: str, how: str) -> None:
        del self.variables["LD_LIBRARY_PATH"]
        shutil.copyfile(GUEST.parent / library, self.scratch / library)
        self.command = (self.script(f"exec {GUEST} {self.scratch} {how} {self.scratch / library}"),)

    def test_a_library_that_now_hides_the_one_that_a_task_opened_is_noticed(self) -> None:
        self.assert_noticed()

    def test_so_is_a_variant_for_the_processor(self) -> None:
        self.assert_noticed("late/glibc-hwcaps/x86-64-v2/libplugin.so")

    def test_so_is_one_in_the_runpath_of_the_library_that_opened_it(self) -> None:
        self.open_through("libopener.so", "opener")
        self.assert_noticed()

    def test_so_is_one_that_hides_what_the_library_needs(self) -> None:
        self.open_through("libdependent.so", "plugin")
        self.assert_noticed()

    def test_so_is_one_that_the_task_had_tried_first(self) -> None:
        self.command = (GUEST, self.scratch, "newest", "libplugin.so")
        self.assert_noticed("late/libnewer.so")

    def test_so_is_one_that_was_hidden_until_the_other_went(self) -> None:
        self.install("2", "early/libplugin.so")
        self.preempt()
        (self.scratch / "early/libplugin.so").unlink()
        self.assert_refused("late/libplugin.so")

    def test_the_same_build_may_be_found_elsewhere(self) -> None:
        self.preempt()
        self.install("1", "early/libplugin.so")
        self.assertEqual(self.finish(), ("1", True))

    def test_nothing_hides_one_that_was_opened_by_its_path(self) -> None:
        self.install("1", "my own/libplugin.so")
        self.install("2", "early/libplugin.so")
        for folder in ("late", "my own"):
            self.command = (self.script(f"exec {GUEST} {self.scratch} plugin '{self.scratch / folder}/libplugin.so'"),)
            self.preempt()
            self.assertEqual(self.finish(), ("1", True))
