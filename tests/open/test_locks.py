"""A task that waits for a coroutine of its own worker by other means than a future."""

import os
import subprocess
import unittest

from harness import BIN


class LockTest(unittest.TestCase):
    def test_a_task_that_waits_for_its_workers_coroutine_ends_or_is_named(self) -> None:
        program = BIN.parent / "tests" / "held_lock"
        try:
            done = subprocess.run(
                [program], env=os.environ | {"TROTH_WORKERS": "1"}, capture_output=True, text=True, timeout=15
            )
        except subprocess.TimeoutExpired:
            self.fail("it hangs with no error")
        self.assertRegex(done.stdout + done.stderr, "^7$|wake_and_wait")
