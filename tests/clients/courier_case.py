"""What the tests of this folder share."""

import os
import pathlib
import signal
import subprocess
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

TROTH = BIN / "troth"
COURIER = BIN.parent / "tests/courier"
SMALL = ("--workers", 1, "--nodes", 1, "--memory", "256M")
RESUME = ("--checkpoint-dir", "saved", "--resume", "study", "--continue", "--json")


def texts_in(folder: pathlib.Path) -> dict[str, str]:
    return {file.name: file.read_text() for file in folder.iterdir() if file.is_file()}


class CourierCase(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.out = self.scratch / "out"
        self.out.mkdir()

    def execute(self, *command: object, **how: Any) -> "subprocess.CompletedProcess[str]":
        usual = {"env": self.environment, "cwd": self.scratch, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        usual["stdin"] = None if "input" in how else subprocess.DEVNULL
        return subprocess.run(list(map(str, command)), text=True, timeout=PATIENCE_SECONDS, **usual | how)

    def assert_gives(self, text: str, ended: "subprocess.CompletedProcess[str]") -> None:
        self.assertEqual((ended.returncode, ended.stdout.strip()), (0, text), ended.stderr)

    def script(self, *steps: str, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, "--", COURIER, "script", *steps).strip()

    def start_run(self, *arguments: object, text: str = "") -> tuple["subprocess.Popen[str]", str]:
        """Gives `troth run` that standard input, turns to its cluster, and also returns its job."""
        known = set(self.scratch.glob("tmp/*/receipts/*.life"))
        reader, writer = os.pipe()
        with open(writer, "w") as source:
            source.write(text)
        command = list(map(str, (TROTH, "run", *SMALL, "--out", self.out, *arguments)))
        run = subprocess.Popen(command, env=self.environment, cwd=self.scratch, text=True,
                               stdin=self.enterContext(open(reader)), stdout=subprocess.PIPE, stderr=subprocess.PIPE)

        def find_receipts() -> set[pathlib.Path]:
            if run.poll() is not None:
                self.fail(run.communicate())
            return set(self.scratch.glob("tmp/*/receipts/*.life")) - known

        (receipt,) = eventually("it is submitted", find_receipts)
        self.dir = receipt.parents[1]
        return run, receipt.stem

    def end_of(self, run: "subprocess.Popen[str]") -> "subprocess.CompletedProcess[str]":
        output, errors = run.communicate(timeout=PATIENCE_SECONDS)
        return subprocess.CompletedProcess(run.args, run.returncode, output, errors)

    def tell(self, job: str, name: str, text: str) -> None:
        self.assert_gives("", self.execute(TROTH, "send", "--dir", self.dir, job, name, "-", input=text))

    def tell_last(self, job: str, name: str, text: str = "") -> None:
        """A run's cluster may stop before it has answered."""
        (self.scratch / "last").write_text(text)
        sender = self.start("send", "--dir", self.dir, job, name, "last")
        self.addCleanup(sender.communicate)
        self.addCleanup(sender.kill)


class ResumingCase(CourierCase):
    def begin(self, *steps: str) -> tuple["subprocess.Popen[str]", str]:
        return self.start_run(*RESUME, "--", COURIER, "script", *steps)

    def stop_after(self, file: str, run: "subprocess.Popen[str]", how: int = signal.SIGTERM) -> None:
        eventually(f"{file} is written", (self.out / file).exists)
        run.send_signal(how)
        self.end_of(run)
        eventually("nothing of it is left", lambda: not self.processes())

    def await_text(self, file: str, text: str, run: "subprocess.Popen[str]") -> None:
        eventually(f"{file} has {text}", lambda: run.poll() is not None or (self.out / file).read_text() == text)

    def finish(self, *steps: str) -> "subprocess.CompletedProcess[str]":
        run, job = self.begin(*steps)
        self.tell_last(job, "go")
        return self.end_of(run)
