"""Runs groups/staged_sweep.cpp, and reads its trail."""

import subprocess
from typing import Any, NamedTuple

from harness import BIN, ClusterTest, eventually


class Step(NamedTuple):
    name: str
    process: str


class SweepCase(ClusterTest):
    def launch(self, program: str, *arguments: object, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, "--", BIN.parent / "tests" / program, *arguments).strip()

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
