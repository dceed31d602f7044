"""What a task sees of a standard input that it may not read."""

import subprocess

from bugs import BUILT, TRIGGER
from harness import PATIENCE_SECONDS, ClusterTest


class DecoyTest(ClusterTest):
    def test_a_task_that_reads_sees_all_of_a_large_file_or_none(self) -> None:
        size = 100_000 if TRIGGER else 100
        (self.scratch / "numbers").write_text("1" * size)
        with open(self.scratch / "numbers") as numbers:
            subprocess.run([BUILT / "courier", "peek", "size"], stdin=numbers, cwd=self.scratch, env=self.environment,
                           capture_output=True, timeout=PATIENCE_SECONDS)
        self.assertIn((self.scratch / "seen").stat().st_size, (0, size), "it saw a part")
