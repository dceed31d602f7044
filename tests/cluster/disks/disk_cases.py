"""What the tests of disks and of last copies share."""

import concurrent.futures
import subprocess
from typing import Any

from faulty_disk import FaultyDisk
from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

BUILT = BIN.parent / "tests"


class DiskCase(ClusterTest):
    def disk_for_checkpoints(self, machine: str) -> FaultyDisk:
        disk = FaultyDisk(BUILT / "platter", self.folder(machine) / "checkpoints")
        self.addCleanup(disk.close)
        self.addCleanup(self.clean_up)
        return disk

    def drive(self, size: int, **variables: object) -> str:
        """Starts storer.cpp with a remote of that size, and returns its job."""
        settings = {"TROTH_CLUSTER": self.dir, "TROTH_COMMAND": BIN / "troth", "TROTH_CHECKPOINT_MS": 100, **variables}
        self.driver = subprocess.Popen(
            [BUILT / "storer"],
            env={**self.environment, **{name: str(value) for name, value in settings.items()}},
            text=True,
            cwd=self.scratch,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.addCleanup(self.driver.communicate)
        self.addCleanup(self.driver.kill)
        self.reader = concurrent.futures.ThreadPoolExecutor(1)
        self.assertEqual(self.ask(f"keep {size}"), "right")
        return str(self.status()["jobs"][0]["id"])

    def say(self, line: str) -> "concurrent.futures.Future[str]":
        assert self.driver.stdin and self.driver.stdout
        print(line, file=self.driver.stdin, flush=True)
        return self.reader.submit(self.driver.stdout.readline)

    def ask(self, line: str) -> str:
        return self.say(line).result(PATIENCE_SECONDS).strip()

    def await_waiting(self, job: str, words: str, answer: "concurrent.futures.Future[str]") -> Any:
        """The job says that, before the driver has its `answer`."""

        def look() -> Any:
            self.assertFalse(answer.done(), answer.done() and answer.result())
            return (report := self.job(job)) and words in report["waiting"] and report

        return eventually(f"it says '{words}'", look)
