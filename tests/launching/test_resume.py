"""Which checkpoints `troth run` resumes in a Slurm job of one node, which its variables alone make it."""

import itertools
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import threading
from typing import Callable

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests/seeded_guest"


class AllocationTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.numbers = itertools.count(1000)
        self.variables: dict[str, str] = {}
        self.options: tuple[str, ...] = ()
        self.seed = self.scratch / "seed"
        self.start_as: tuple[str, ...] = ()
        self.said = ""

    def allocate(self, command: tuple[object, ...]) -> "subprocess.Popen[str]":
        number = next(self.numbers)
        temporary = self.scratch / "tmp" / str(number)
        temporary.mkdir()
        # All but the first two differ from one allocation or login to the next.
        own = {"TROTH_CHECKPOINT_MS": 100, "PATH": self.environment["PATH"], "TMPDIR": temporary}
        own |= {"SLURM_JOB_ID": number, "SLURMD_NODENAME": f"n{number}", "SLURM_MEM_PER_NODE": 1000 + number}
        own |= {"SLURM_CPUS_PER_TASK": number, "TERM": number, "DISPLAY": number, "HOST": number}
        own |= {"SSH_TTY": number, "STY": number, "WINDOW": number}
        options = ("--json", "--nodes", 1, "--workers", 1, "--checkpoint-dir", "saved", *self.options)
        process = subprocess.Popen(
            list(map(str, (*self.start_as, BIN / "troth", "run", *options, "--", *command))),
            env={name: str(value) for name, value in (own | self.variables).items() if value != ""},
            cwd=self.scratch,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.addCleanup(process.kill)
        return process

    def commits(self) -> list[pathlib.Path]:
        return list(self.scratch.glob("saved/*/*/*/*/committed"))

    def preempt(self, *command: object, meanwhile: Callable[[], object] = bool, kills: bool = False) -> None:
        shutil.rmtree(self.release_file, ignore_errors=True)
        shutil.rmtree(self.scratch / "saved", ignore_errors=True)
        job = self.allocate(command)
        eventually("it commits", self.commits)
        meanwhile()
        job.send_signal(signal.SIGKILL if kills else signal.SIGTERM)
        self.said = job.communicate(timeout=PATIENCE_SECONDS)[1]
        self.release()

    def preempt_twice(self, *command: object) -> pathlib.Path:
        """Returns the first run's folder."""
        self.preempt(*command)
        self.release_file.rmdir()
        (first,) = self.scratch.glob("saved/*/*")
        job = self.allocate(command)
        eventually("it has resumed", lambda: {each.parents[2] for each in self.commits()} - {first})
        job.terminate()
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()
        return first

    def finish(self, *command: object) -> tuple[str, bool]:
        """Returns the result, and whether the job resumed."""
        output, self.said = self.allocate(command).communicate(timeout=PATIENCE_SECONDS)
        print(self.said, end="", file=sys.stderr)
        report = json.loads(output)
        return report["result"], report["restored_tasks"] > 0

    def assert_told_apart(self, give: Callable[[str], object], *command: object, first: str = "1") -> None:
        give(first)
        self.preempt(*command)
        give("2")
        self.assertEqual(self.finish(*command), ("2", False))
        give(first)
        self.assertEqual(self.finish(*command), (first, True))

    def assert_needs_its_name(self, give: Callable[[str], object], *command: object) -> None:
        """For a job whose reads are not all known."""
        give("1")
        self.preempt(*command)
        (name,) = re.findall(r"only with --id (\w+)", self.said)
        give("2")
        self.assertEqual(self.finish(*command), ("2", False))
        self.assertIn(f"If this is the same job, give --id {name}", self.said)
        give("1")
        self.options = ("--id", name)
        self.assertEqual(self.finish(*command), ("1", True))
        self.options = ()

    def give_size(self, size: str) -> None:
        self.seed.write_text("x" * int(size))
        os.utime(self.seed, (1, 1))

    def variable(self, name: str) -> Callable[[str], object]:
        return lambda value: self.variables.update({name: value})

    def script(self, text: str, name: str = "launch") -> pathlib.Path:
        path = self.scratch / name
        path.write_text(text.replace("GUEST", f"{GUEST} {self.scratch} word") + "\n")
        path.chmod(0o755)
        return path


class ResumeTest(AllocationTest):
    def test_a_variable_of_the_allotment_counts_once_it_is_read(self) -> None:
        for name in ("SLURM_CPUS_PER_TASK", "SLURMD_NODENAME", "TERM"):
            with self.subTest(name):
                self.assert_told_apart(self.variable(name), GUEST, self.scratch, "getenv", name.lower())

    def test_a_variable_that_is_read_through_environ_counts(self) -> None:
        self.assert_told_apart(self.variable("COLORTERM"), GUEST, self.scratch, "spelt", "colour")
        self.variables["STY"] = ""
        for name in ("WINDOW", "LINES", "ENVIRONMENT"):
            with self.subTest(name):
                self.assert_told_apart(self.variable(name), GUEST, self.scratch, "environ", name.lower())

    def test_a_script_resumes_only_by_name(self) -> None:
        finder = f"#!/bin/sh\nexec GUEST $(find {self.scratch} -maxdepth 1 -name 'se*d' | xargs cat)"
        self.assert_needs_its_name(self.seed.write_text, self.script(finder))
        self.assert_needs_its_name(self.variable("WINDOW"), self.script("#!/bin/sh\nexec GUEST $((WINDOW * 1))"))

    def test_a_program_without_this_runtime_resumes_only_by_name(self) -> None:
        """Like one of an earlier version, `xargs` reads a file and notes nothing."""
        guest = f"-S{GUEST} {self.scratch} word"
        self.assert_needs_its_name(self.seed.write_text, "xargs", f"-a{self.seed}", "env", guest)

    def test_a_program_that_runs_another_resumes_only_by_name(self) -> None:
        self.assert_needs_its_name(self.seed.write_text, GUEST, self.scratch, "command")

    def test_a_program_whose_calls_cannot_be_noted_resumes_only_by_name(self) -> None:
        def give_names(count: str) -> None:
            (self.scratch / "seed2").unlink(missing_ok=True)
            (self.scratch / f"seed{count}").touch()

        self.assert_needs_its_name(give_names, GUEST, self.scratch, "size", "glob")
        self.assert_needs_its_name(self.give_size, GUEST, self.scratch, "size", "syscall")

    def test_a_name_does_not_outweigh_a_file_that_is_known_to_differ(self) -> None:
        self.options = ("--id", "mine")
        self.assert_told_apart(self.seed.write_text, GUEST, self.scratch, "stream")

    def test_a_requeued_job_may_be_another(self) -> None:
        """Its batch script may take the next case from a queue."""
        self.start_as = ("sh", "-c", 'SLURM_TASK_PID=$$ exec "$@"', "sh")
        self.variables = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"}

        def give(seed: str) -> None:
            self.seed.write_text(seed)
            self.variables["SLURM_RESTART_COUNT"] = str(next(self.numbers))

        self.assert_needs_its_name(give, self.script(f"#!/bin/sh\nexec GUEST $(cat {self.seed})"))

    def test_a_script_that_appends_to_its_log_resumes_by_name(self) -> None:
        for name in ("out", "log"):
            (self.scratch / name).touch()
        text = f'#!/bin/sh\n# It runs out of time\nLOG="{self.scratch}/log"\ndate >>"$LOG"\nexec GUEST 1'
        launcher = self.script(text)
        self.options = ("--id", "mine")
        self.preempt(launcher)
        (self.scratch / "out").write_text("preempted")
        self.assertEqual(self.finish(launcher), ("1", True))

    def test_a_name_does_not_outweigh_a_change_in_a_scripts_later_lines(self) -> None:
        def give(seed: str) -> None:
            self.script("#!/bin/sh\n" + "# A line\n" * 10_000 + f"exec GUEST {seed}")

        self.options = ("--id", "mine")
        self.assert_told_apart(give, self.scratch / "launch")

    def test_a_file_that_is_only_looked_at_counts(self) -> None:
        self.variables["SEED_FILE"] = str(self.seed)
        self.assert_told_apart(self.give_size, GUEST, self.scratch, "size", "early")
        del self.variables["SEED_FILE"]
        for how in ("stat", "fstatat", "dlsym"):
            with self.subTest(how):
                self.assert_told_apart(self.give_size, GUEST, self.scratch, "size", how)

    def test_whether_a_path_exists_and_where_it_leads_count(self) -> None:
        def give_presence(seed: str) -> object:
            return self.seed.mkdir() if seed == "2" else shutil.rmtree(self.seed, ignore_errors=True)

        def give_link(seed: str) -> None:
            (self.scratch / seed).mkdir(exist_ok=True)
            self.seed.unlink(missing_ok=True)
            self.seed.symlink_to(seed)

        self.assert_told_apart(give_presence, GUEST, self.scratch, "access")
        self.assert_told_apart(give_link, GUEST, self.scratch, "canonical")

    def test_a_file_that_is_opened_by_its_path_counts(self) -> None:
        for how in ("stream", "fopen", "freopen", "openat", "linked"):
            with self.subTest(how):
                self.assert_told_apart(self.seed.write_text, GUEST, self.scratch, how)

    def test_a_file_that_was_missing_counts(self) -> None:
        def give(seed: str) -> object:
            return self.seed.unlink(missing_ok=True) if seed == "none" else self.seed.write_text(seed)

        self.assert_told_apart(give, GUEST, self.scratch, "stream", first="none")

    def test_a_folder_that_is_listed_counts(self) -> None:
        def give(seed: str) -> None:
            shutil.rmtree(self.scratch / "seeds", ignore_errors=True)
            (self.scratch / "seeds" / seed).mkdir(parents=True)

        self.assert_told_apart(give, GUEST, self.scratch, "listing")

    def test_a_large_file_counts(self) -> None:
        self.seed.write_text("1" + " " * (17 << 20))
        command = (GUEST, self.scratch, "stream")
        self.preempt(*command)
        self.assertEqual(self.finish(*command), ("1", True))
        self.preempt(*command)
        self.seed.write_text("2" + " " * (17 << 20))
        self.assertEqual(self.finish(*command), ("2", False))

    def test_what_a_resumed_job_no_longer_reads_still_counts(self) -> None:
        self.seed.write_text("1")
        command = (GUEST, self.scratch, "stream")
        self.preempt_twice(*command)
        self.seed.write_text("2")
        self.assertEqual(self.finish(*command), ("2", False))

    def test_a_file_that_the_job_made_does_not_count(self) -> None:
        for how in ("scratch", "renamed", "temporary", "output"):
            with self.subTest(how):
                self.preempt(GUEST, self.scratch, how, "1")
                self.assertEqual(self.finish(GUEST, self.scratch, how, "1"), ("1", True))

    def test_a_file_that_the_job_looked_at_and_wrote_counts_once_another_changes_it(self) -> None:
        self.preempt(GUEST, self.scratch, "output", "1")
        (self.scratch / "made/here/log").write_text("another's")
        self.assertEqual(self.finish(GUEST, self.scratch, "output", "1"), ("1", False))

    def test_the_settings_of_a_nodes_openssl_do_not_count(self) -> None:
        settings = self.scratch / "openssl.cnf"
        settings.write_text("# one node's")
        self.variables["OPENSSL_CONF"] = str(settings)
        self.options = ("--machines", "2")
        self.preempt(GUEST, self.scratch, "word", "1")
        settings.write_text("# another node's")
        self.assertEqual(self.finish(GUEST, self.scratch, "word", "1"), ("1", True))

    def test_a_file_that_only_seems_to_be_the_jobs_own_counts(self) -> None:
        """It is newer than the program, as any may be where a node's clock is slow."""

        def give_late() -> None:
            eventually("it has started", (self.scratch / "started").exists)
            self.seed.write_text("1")
            (self.scratch / "go").mkdir()

        giver = threading.Thread(target=give_late)
        giver.start()
        self.preempt(GUEST, self.scratch, "late")
        giver.join()
        self.seed.unlink()
        self.assertEqual(self.finish(GUEST, self.scratch, "late"), ("none", False))

    def test_a_file_that_was_there_before_and_has_gone_counts(self) -> None:
        self.seed.write_text("1")
        self.preempt(GUEST, self.scratch, "stream")
        self.seed.unlink()
        self.assertEqual(self.finish(GUEST, self.scratch, "stream"), ("none", False))
