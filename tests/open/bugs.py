"""What the tests of open bugs share."""

import os
import shutil
import subprocess
import time
from typing import Any, Callable, NamedTuple

from harness import BIN, ClusterTest, eventually

TRIGGER = not os.environ.get("TROTH_TEST_CONTROL")  # false under `run.py --control`
BUILT = BIN.parent / "tests"


def within(seconds: float, check: Callable[[], object]) -> bool:
    """For what the bug prevents, so that a slow host cannot hide the bug."""
    deadline = time.monotonic() + seconds
    return eventually("time is up", lambda: "seen" if check() else time.monotonic() > deadline) == "seen"


class Step(NamedTuple):
    name: str
    process: str


class BugTest(ClusterTest):
    def launch(self, program: str, *arguments: object, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, "--", BUILT / program, *arguments).strip()

    def begin(self, command: str, *arguments: object) -> "subprocess.Popen[str]":
        process = self.enterContext(self.start(command, "--dir", self.dir, *arguments))
        self.addCleanup(process.kill)
        return process

    def has_ended(self, job: str) -> bool:
        return self.job(job)["state"] in ("done", "failed")

    def assert_done_within(self, job: str, limit: int, counter: str, symptom: str) -> Any:
        eventually("it ends or runs away", lambda: self.has_ended(job) or self.job(job)[counter] > limit)
        self.assertTrue(eventually("it is listed", lambda: [self.has_ended(job)])[0], symptom)
        return self.wait(job)

    def copy_cluster(self, name: str) -> None:
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / name, symlinks=True)

    def sweep(self, *options: object, **settings: int) -> str:
        """Submits staged_sweep.cpp, which names the settings."""
        words = [f"{name}={value:d}" for name, value in settings.items()]
        return self.launch("staged_sweep", self.scratch, *words, options=options)

    def steps(self, prefix: str = "") -> list[Step]:
        """Those of the sweep that have begun."""
        trail = self.scratch / "trail"
        lines = trail.read_text().split("\n")[:-1] if trail.exists() else []
        return [Step(*line.split()) for line in lines if line.startswith(prefix)]

    def await_steps(self, count: int, prefix: str = "") -> None:
        eventually(f"{count} steps have begun", lambda: len(self.steps(prefix)) >= count)

    def repeats(self, prefix: str = "") -> int:
        names = [step.name for step in self.steps(prefix)]
        return len(names) - len(set(names))
