"""Runs a Troth program as a job, directly or through `troth run`, and gives one kind of outcome for both."""

import json
import os
import subprocess
import tempfile
import unittest
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Sequence

BUILD = Path(os.environ.get("TROTH_BUILD", "build")).resolve()
TROTH = BUILD / "bin/troth"
TIME_LIMIT_SECONDS = 300


@dataclass(frozen=True)
class Shape:
    """`nodes` is for each machine. Without a transport the program is run directly."""

    nodes: int
    workers: int
    transport: str = ""
    machines: int = 1
    memory: str = ""  # the budget, if not the default

    @property
    def total_nodes(self) -> int:
        return self.machines * self.nodes

    @property
    def domains(self) -> int:
        """Groups of nodes that share memory, which the API calls machines."""
        return self.total_nodes if self.transport == "tcp" else self.machines

    def options(self) -> list[str]:
        options = [f"--nodes={self.nodes}", f"--workers={self.workers}", f"--transport={self.transport}"]
        options += [f"--memory={self.memory}"] if self.memory else []
        return options + ([f"--machines={self.machines}"] if self.machines > 1 else [])


@dataclass(frozen=True)
class Outcome:
    done: bool
    text: str  # the result, or else the error
    stderr: str = ""
    report: Any = None  # of a job on a cluster


class JobTest(unittest.TestCase):
    """Each test has a scratch folder, in which its jobs run."""

    def setUp(self) -> None:
        scratch = tempfile.TemporaryDirectory(prefix="troth-test-")
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)

    def run_job(self, shape: Shape, command: Sequence[object], inputs: Sequence[str] = ()) -> Outcome:
        """Fails the test if a job on a cluster leaked a promise or needed a second attempt."""
        words = [str(word) for word in command]
        environment = dict(os.environ)
        if shape.transport:
            named = [f"--input={name}" for name in inputs]
            words = [str(TROTH), "run", *shape.options(), *named, "--json", "--", *words]
        else:
            environment.update(TROTH_NODES=str(shape.nodes), TROTH_WORKERS=str(shape.workers))
        ended = subprocess.run(
            words,
            cwd=self.folder,
            env=environment,
            capture_output=True,
            text=True,
            timeout=TIME_LIMIT_SECONDS,
        )
        done = ended.returncode == 0
        self.assertIn(ended.returncode, (0, 1), ended.stderr)
        if not shape.transport:
            return Outcome(done, ended.stdout.removesuffix("\n") if done else ended.stderr, ended.stderr)
        self.assertTrue(ended.stdout, ended.stderr)
        report = json.loads(ended.stdout)
        self.assertEqual(report["state"], "done" if done else "failed", report)
        self.assertEqual(report["attempts"], 1, (report, ended.stderr))
        if done:
            self.assertEqual(report["leaked_promises"], 0, report)
        return Outcome(done, report["result" if done else "error"], ended.stderr, report)

    def result_of(self, shape: Shape, command: Sequence[object], inputs: Sequence[str] = ()) -> str:
        outcome = self.run_job(shape, command, inputs)
        self.assertTrue(outcome.done, outcome.text)
        return outcome.text

    def assert_fails(self, shape: Shape, command: Sequence[object], *mentions: str) -> None:
        outcome = self.run_job(shape, command)
        self.assertFalse(outcome.done, outcome.text)
        for mention in mentions:
            self.assertIn(mention, outcome.text)
