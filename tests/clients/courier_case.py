"""What the tests of this folder share."""

import pathlib
import subprocess
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest

TROTH = BIN / "troth"
COURIER = BIN.parent / "tests/courier"
SMALL = ("--workers", 1, "--nodes", 1, "--memory", "256M")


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

    def tell(self, job: str, name: str, text: str) -> None:
        self.assert_gives("", self.execute(TROTH, "send", "--dir", self.dir, job, name, "-", input=text))
