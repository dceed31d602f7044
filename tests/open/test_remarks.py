"""What troth-bem makes of a file's remarks."""

import subprocess

from bugs import TRIGGER
from harness import BIN, ClusterTest


class RemarkTest(ClusterTest):
    def test_a_remark_in_unknown_words_that_states_a_factor_is_not_ignored(self) -> None:
        remark = "Arvot on kerrottu sadalla" if TRIGGER else "Values are in feet"
        (self.scratch / "bay.xyz").write_text(f"# {remark}\nx,y,z\n0,0,-5\n1000,0,-6\n0,900,-7\n1100,950,-9\n")
        ended = subprocess.run([BIN / "troth-bem", "bay.xyz"], cwd=self.scratch, capture_output=True, text=True)
        self.assertNotEqual(ended.returncode, 0, "it was solved in metres")
