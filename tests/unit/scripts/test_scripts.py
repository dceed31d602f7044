"""What CI keeps of a failure, and what it does not."""

import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

ROOT = pathlib.Path(__file__).resolve().parents[3]
FAILING_TEST = """
from harness import ClusterTest

class BugTest(ClusterTest):
    def test_bug(self):
        self.fail("the symptom")
"""


class FailureTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_logs_are_kept_beside_a_nodes_pipe(self) -> None:
        kept = self.folder / "kept"
        kept.mkdir()
        os.mkfifo(kept / "node.log")
        (kept / "keeper.log").write_text("why")
        log = self.folder / "step.log"
        log.write_text(f"1/1 Test #1: broken ...***Failed\nThe logs are kept in {kept}\n0% tests passed\n")
        subprocess.run([ROOT / "scripts" / "failures", log], check=True, timeout=60)
        self.assertEqual([each.read_text() for each in (self.folder / "broken" / "kept").iterdir()], ["why"])

    def left_by_an_open_test(self, symptom: str, code: int) -> list[pathlib.Path]:
        shutil.copy(ROOT / "tests" / "open" / "run.py", self.folder)
        (self.folder / "test_bug.py").write_text(FAILING_TEST)
        (self.folder / "known.tsv").write_text(f"test_bug.BugTest.test_bug\t{symptom}\n")
        environment = {**os.environ, "TMPDIR": str(self.folder), "PYTHONPATH": str(ROOT / "tests" / "cluster")}
        command = [sys.executable, self.folder / "run.py", "--expect-failure", "test_bug.BugTest.test_bug"]
        self.assertEqual(subprocess.run(command, env=environment, timeout=60).returncode, code)
        return list(self.folder.glob("troth-test-*"))

    def test_a_known_bug_leaves_no_files(self) -> None:
        self.assertEqual(self.left_by_an_open_test("the symptom", 0), [])

    def test_another_failure_leaves_its_files(self) -> None:
        self.assertEqual(len(self.left_by_an_open_test("something else", 1)), 1)


if __name__ == "__main__":
    unittest.main()
