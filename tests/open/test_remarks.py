"""What troth-bem makes of a file's remarks."""

import subprocess

from bugs import TRIGGER
from harness import BIN, ClusterTest


class RemarkTest(ClusterTest):
    def solve_under(self, remark: str) -> int:
        (self.scratch / "bay.xyz").write_text(f"# {remark}\nx,y,z\n0,0,-5\n1000,0,-6\n0,900,-7\n1100,950,-9\n")
        return subprocess.run([BIN / "troth-bem", "bay.xyz"], cwd=self.scratch, capture_output=True).returncode

    def test_a_remark_in_unknown_words_that_states_a_factor_is_not_ignored(self) -> None:
        remark = "Arvot on kerrottu sadalla" if TRIGGER else "Values are in feet"
        self.assertNotEqual(self.solve_under(remark), 0, "it was solved in metres")

    def test_a_title_that_has_the_form_of_a_remark_is_read(self) -> None:
        count = 2000 if TRIGGER else 2100
        self.assertEqual(self.solve_under(f"x-Achse Anzahl Punkte {count}"), 0, "it is asked about")
