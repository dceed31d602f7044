#!/usr/bin/env python3
"""Runs the test of an open bug. Usage: run.py [--expect-failure] MODULE.CLASS.METHOD"""

import argparse
import importlib
import os
import pathlib
import re
import shutil
import sys
import unittest

HERE = pathlib.Path(__file__).resolve().parent
SYMPTOMS = dict(line.split("\t") for line in (HERE / "known.tsv").read_text().splitlines())


def run(name: str) -> unittest.TestResult:
    build = os.environ.setdefault("TROTH_BUILD", str(HERE.parents[1] / "build"))
    os.environ.setdefault("TROTH_BIN", f"{build}/bin")
    sys.dont_write_bytecode = True
    sys.path += [str(HERE.parent / folder) for folder in ("cluster", "support", "launching")]
    if getattr(importlib.import_module(name.split(".")[0]), "ISOLATED", False):
        importlib.import_module("isolation").isolate()
    return unittest.TextTestRunner(verbosity=2).run(unittest.defaultTestLoader.loadTestsFromName(name))


def message_of(traceback: str) -> str:
    """Leaves out the quoted source lines, which might hold the symptom's words."""
    return re.sub(r'^  File ".*\n(    .*\n)*', "", traceback, flags=re.MULTILINE)


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("--expect-failure", action="store_true")
    parser.add_argument("name")
    options = parser.parse_args()
    result = run(options.name)
    if not options.expect_failure:
        return 0 if result.wasSuccessful() else 1
    symptom = SYMPTOMS[options.name]
    if result.errors or not all(re.search(symptom, message_of(text)) for _, text in result.failures):
        print(f"This is not the known bug, whose failure matches: {symptom}")
        return 1
    # Nobody wants the logs of a failure that was expected, and its files can take a gigabyte.
    for test, _ in result.failures:
        if scratch := getattr(getattr(test, "test_case", test), "scratch", None):
            shutil.rmtree(scratch, ignore_errors=True)
    print("The known bug showed." if result.failures else "The known bug did not show in this run.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
