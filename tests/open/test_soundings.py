"""Rows of a table that are no soundings, though nothing in the file says so."""

import itertools
import subprocess

from harness import BIN, PATIENCE_SECONDS, ClusterTest

POINTS = [(10 * x + y, 10 * y - x, -20 - x * y % 3) for x, y in itertools.product(range(6), repeat=2)]


class SoundingTest(ClusterTest):
    def solve(self, name: str, rows: list[tuple[int, ...]]) -> "subprocess.CompletedProcess[str]":
        (self.scratch / f"{name}.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
        return subprocess.run(
            [BIN / "troth-bem", f"{name}.csv", "--units", "metres", "--out", name],
            cwd=self.scratch,
            env={**self.environment, "TROTH_WORKERS": "2"},
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )

    def assert_ignored_or_asked(self, rows: list[tuple[int, ...]]) -> None:
        clean, other = self.solve("clean", POINTS), self.solve("other", rows)
        self.assertEqual(clean.returncode, 0, clean.stderr)
        self.assertTrue(other.stdout == clean.stdout or "--skip-lines" in other.stderr, "it was taken for a point")

    def test_an_unlabelled_row_of_maxima_is_no_point(self) -> None:
        self.assert_ignored_or_asked([*POINTS, tuple(map(max, zip(*POINTS)))])

    def test_columns_that_are_numbered_from_one_are_no_point(self) -> None:
        self.assert_ignored_or_asked([(1, 2, 3), *POINTS])
