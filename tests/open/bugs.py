"""What the tests of open bugs share."""

import os
import shutil
import time
from typing import Callable

from harness import BIN, eventually
from sweeps import SweepCase

TRIGGER = not os.environ.get("TROTH_TEST_CONTROL")  # false under `run.py --control`
BUILT = BIN.parent / "tests"


def within(seconds: float, check: Callable[[], object]) -> bool:
    """For what the bug prevents, so that a slow host cannot hide the bug."""
    deadline = time.monotonic() + seconds
    return eventually("time is up", lambda: "seen" if check() else time.monotonic() > deadline) == "seen"


class BugTest(SweepCase):
    def copy_cluster(self, name: str) -> None:
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / name, symlinks=True)
