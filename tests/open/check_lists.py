"""Every test here is in known.tsv and in the known issues, and those name no other."""

import re
import unittest

from run import HERE, KNOWN


class ListTest(unittest.TestCase):
    def setUp(self) -> None:
        self.listed = [name.rpartition(".test_")[2] for name in KNOWN]

    def test_every_test_is_listed(self) -> None:
        sources = "".join(module.read_text() for module in HERE.glob("test_*.py"))
        self.assertCountEqual(re.findall(r"def test_(\w+)", sources), self.listed)

    def test_every_test_has_its_known_issue(self) -> None:
        issues = (HERE.parents[1] / "docs/known-issues.md").read_text()
        entries = "".join(re.findall(r"^ *- .+ (<!--.*-->)$", issues, re.MULTILINE))
        self.assertCountEqual(re.findall(r"<!--(\w+)-->", entries), self.listed)
