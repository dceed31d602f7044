"""Which checkpoints `troth run` resumes in a Slurm job of one node, which its variables alone make it."""

import itertools
import json
import pathlib
import shutil
import subprocess
import sys
from typing import Callable

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests/seeded_guest"


class ResumeTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.numbers = itertools.count(1000)
        self.variables: dict[str, str] = {}
        self.seed = self.scratch / "seed"

    def allocate(self, command: tuple[object, ...]) -> "subprocess.Popen[str]":
        number = next(self.numbers)
        temporary = self.scratch / "tmp" / str(number)
        temporary.mkdir()
        # All but the first two differ from one allocation or login to the next.
        own = {"TROTH_CHECKPOINT_MS": 100, "PATH": self.environment["PATH"], "TMPDIR": temporary}
        own |= {"SLURM_JOB_ID": number, "SLURMD_NODENAME": f"n{number}", "SLURM_MEM_PER_NODE": 1000 + number}
        own |= {"SLURM_CPUS_PER_TASK": number, "TERM": number, "DISPLAY": number, "HOST": number}
        own |= {"SSH_TTY": number, "STY": number, "WINDOW": number}
        options = ("--json", "--nodes", 1, "--workers", 1, "--checkpoint-dir", "saved")
        process = subprocess.Popen(
            list(map(str, (BIN / "troth", "run", *options, "--", *command))),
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

    def preempt(self, *command: object) -> None:
        shutil.rmtree(self.release_file, ignore_errors=True)
        shutil.rmtree(self.scratch / "saved", ignore_errors=True)
        job = self.allocate(command)
        eventually("it commits", self.commits)
        job.terminate()
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()

    def finish(self, *command: object) -> tuple[str, bool]:
        """Returns the result, and whether the job resumed."""
        output, errors = self.allocate(command).communicate(timeout=PATIENCE_SECONDS)
        print(errors, end="", file=sys.stderr)
        report = json.loads(output)
        return report["result"], report["restored_tasks"] > 0

    def assert_told_apart(self, give: Callable[[str], object], *command: object, first: str = "1") -> None:
        give(first)
        self.preempt(*command)
        give("2")
        self.assertEqual(self.finish(*command), ("2", False))
        give(first)
        self.assertEqual(self.finish(*command), (first, True))

    def variable(self, name: str) -> Callable[[str], object]:
        return lambda value: self.variables.update({name: value})

    def script(self, text: str, name: str = "launch") -> pathlib.Path:
        path = self.scratch / name
        path.write_text(text.replace("GUEST", f"{GUEST} {self.scratch} word") + "\n")
        path.chmod(0o755)
        return path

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

    def test_a_variable_that_a_script_names_counts(self) -> None:
        python = "import os\nos.execvp('env', 'env GUEST'.split() + [os.environ['HOST']])"
        self.script("SEED=$TERM", "settings.sh")
        for name, text in (
            ("WINDOW", "#!/bin/sh\nexec GUEST $((WINDOW * 1))"),
            ("HOST", f"#!{sys.executable}\n{python}"),
            ("TERM", f"#!/bin/sh\n. {self.scratch}/settings.sh\nexec GUEST $SEED"),
        ):
            with self.subTest(name):
                self.assert_told_apart(self.variable(name), self.script(text))

    def test_a_file_that_is_opened_by_its_path_counts(self) -> None:
        for how in ("stream", "fopen", "freopen", "openat", "command"):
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

    def test_a_file_that_a_script_names_counts(self) -> None:
        self.variables["HOME"] = str(self.scratch)
        text = '#!/bin/sh\ndate >>"$HOME/log"\nexec GUEST $(cat "${HOME}/seed")'
        (self.scratch / "log").touch()
        self.assert_told_apart(self.seed.write_text, self.script(text))

    def test_a_file_that_a_script_names_apart_from_its_folder_counts(self) -> None:
        folder = self.scratch / "data"
        folder.mkdir()
        for text in (f'DATA={folder}\nexec GUEST $(cat "$DATA"/seed)', f"cd ${{D:-{folder}}}\nexec GUEST $(cat seed)"):
            with self.subTest(text):
                self.assert_told_apart((folder / "seed").write_text, self.script(f"#!/bin/sh\n{text}"))

    def test_a_log_that_a_script_only_writes_or_mentions_does_not_count(self) -> None:
        for name in ("out", "log"):
            (self.scratch / name).touch()
        text = f'#!/bin/sh\n# It runs out of time\nLOG="{self.scratch}/log"\ndate >>"$LOG"\nexec GUEST 1'
        launcher = self.script(text)
        self.preempt(launcher)
        (self.scratch / "out").write_text("preempted")
        self.assertEqual(self.finish(launcher), ("1", True))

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
        self.preempt(*command)
        self.release_file.rmdir()
        (first,) = self.scratch.glob("saved/*/*")
        job = self.allocate(command)
        eventually("it has resumed", lambda: {each.parents[2] for each in self.commits()} - {first})
        job.terminate()
        job.communicate(timeout=PATIENCE_SECONDS)
        self.release()
        self.seed.write_text("2")
        self.assertEqual(self.finish(*command), ("2", False))

    def test_a_file_that_the_job_made_does_not_count(self) -> None:
        for how in ("scratch", "renamed"):
            with self.subTest(how):
                self.preempt(GUEST, self.scratch, how, "1")
                self.assertEqual(self.finish(GUEST, self.scratch, how, "1"), ("1", True))

    def test_a_file_that_was_there_before_and_has_gone_counts(self) -> None:
        self.seed.write_text("1")
        self.preempt(GUEST, self.scratch, "stream")
        self.seed.unlink()
        self.assertEqual(self.finish(GUEST, self.scratch, "stream"), ("none", False))
