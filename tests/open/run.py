#!/usr/bin/env python3
"""Runs the test of an open bug. Usage: run.py [--expect-failure | --control] MODULE.CLASS.METHOD"""

import argparse
import importlib
import os
import pathlib
import re
import shutil
import sys
import unittest
from typing import NamedTuple

HERE = pathlib.Path(__file__).resolve().parent
HARNESSES = ("cluster", "support", "launching", "cluster/dashboard", "cluster/keepers", "releases", "catalog")


class Known(NamedTuple):
    symptom: str
    mark: str = ""

    @property
    def tries(self) -> int:
        return int(self.mark) if self.mark.isdigit() else 1


ROWS = [line.split("\t") for line in (HERE / "known.tsv").read_text().splitlines()]
KNOWN = {name: Known(*rest) for name, *rest in ROWS}


def prepare(module: str) -> None:
    build = os.environ.setdefault("TROTH_BUILD", str(HERE.parents[1] / "build"))
    os.environ.setdefault("TROTH_BIN", f"{build}/bin")
    sys.dont_write_bytecode = True
    sys.path += [str(HERE.parent / folder) for folder in HARNESSES]
    if getattr(importlib.import_module(module), "ISOLATED", False):
        importlib.import_module("isolation").isolate()


def run(name: str) -> unittest.TestResult:
    return unittest.TextTestRunner(verbosity=2).run(unittest.defaultTestLoader.loadTestsFromName(name))


def message_of(traceback: str) -> str:
    """Leaves out the quoted source lines, which might hold the symptom's words."""
    return re.sub(r'^  File ".*\n(    .*\n)*', "", traceback, flags=re.MULTILINE)


def shows_its_bug(name: str) -> bool:
    known = KNOWN[name]
    for tried in range(1, known.tries + 1):
        result = run(name)
        if result.skipped:
            return True  # CTest counts it as skipped
        if result.errors or not all(re.search(known.symptom, message_of(text)) for _, text in result.failures):
            print(f"This is not the known bug, whose failure matches: {known.symptom}")
            return False
        # Nobody wants the logs of a failure that was expected, and its files can take a gigabyte.
        for test, _ in result.failures:
            if scratch := getattr(getattr(test, "test_case", test), "scratch", None):
                shutil.rmtree(scratch, ignore_errors=True)
        if result.failures:
            print(f"The known bug showed in try {tried}.")
            return True
    print("The known bug did not show. If it is mended, tests/open/README.md says what to do with its test.")
    return False


def main() -> int:
    parser = argparse.ArgumentParser()
    ways = parser.add_mutually_exclusive_group()
    ways.add_argument("--expect-failure", action="store_true", help="succeed only if it fails with its symptom")
    ways.add_argument("--control", action="store_true", help="leave the bug's trigger out")
    parser.add_argument("name")
    options = parser.parse_args()
    os.environ["TROTH_TEST_CONTROL"] = "1" if options.control else ""
    prepare(options.name.split(".")[0])
    is_as_expected = shows_its_bug(options.name) if options.expect_failure else run(options.name).wasSuccessful()
    return 0 if is_as_expected else 1


if __name__ == "__main__":
    sys.exit(main())
