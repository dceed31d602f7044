"""Runs the open bugs' tests that are not written in Python."""

import subprocess
import unittest

from harness import BIN


def output_of(*command: object) -> str:
    words = [str(word) for word in command]
    return subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


class ProgramTest(unittest.TestCase):
    def assert_passes(self, program: str, case: str) -> None:
        output = output_of(BIN.parent / "tests" / program, "--gtest_also_run_disabled_tests", f"--gtest_filter={case}")
        self.assertTrue("[  PASSED  ] 1 test" in output, output)
