"""Copies that cannot be told from their cluster's own folder."""

import subprocess

from harness import BIN, ClusterTest


class BackupTest(ClusterTest):
    def test_a_copy_of_a_running_cluster_at_its_path_on_another_host_is_not_the_original(self) -> None:
        if subprocess.run(["unshare", "-m", "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("needs root, to mount the copy")
        self.up()
        copy = self.scratch / "copy"
        subprocess.run(["cp", "-a", self.dir, copy], check=False)  # files may go as it reads
        script = 'mount --bind "$1" "$2" && "$0" down --dir "$2"'
        subprocess.run(["unshare", "-m", "sh", "-c", script, BIN / "troth", copy, self.dir], check=True)
        self.assertEqual(self.attempt("status", "--dir", self.dir)[0], 0, "the original was stopped")
