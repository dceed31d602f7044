"""A keeper's folder that is a project's too."""

import os
import subprocess
import unittest

from bugs import TRIGGER
from harness import ClusterTest

COLLEAGUE = 65534


class GroupFolderTest(ClusterTest):
    @unittest.skipUnless(os.geteuid() == 0, "needs root, to act as another account")
    def test_the_group_of_a_folder_in_use_cannot_add_a_file_that_its_keeper_obeys(self) -> None:
        self.scratch.chmod(0o755)
        self.dir.mkdir()
        os.chown(self.dir, 0, COLLEAGUE)
        self.dir.chmod(0o775)
        (self.dir / "notes").touch()
        os.chown(self.dir / "notes", COLLEAGUE if TRIGGER else 0, COLLEAGUE)
        self.troth("keeper", "--machines", 1, "--listen", "127.0.0.1:0", "--detach")
        subprocess.run(["touch", self.dir / "stop"], user=COLLEAGUE, group=COLLEAGUE, check=False)
        self.assertFalse((self.dir / "stop").exists(), "a colleague has added it")
