"""Commands that are given a copy of a cluster's folder, while the original runs."""

import shutil
import subprocess

from harness import BIN, ClusterTest


class CopyTest(ClusterTest):
    def nightly(self, text: str) -> None:
        self.wait(self.submit("--say", text, options=("--id", "nightly")))

    def setUp(self) -> None:
        super().setUp()
        self.up(2)
        self.nightly("monday")
        self.troth("down")
        self.backup = shutil.copytree(self.dir, self.scratch / "backup")
        self.troth("up")
        self.troth("delete", "nightly")
        self.nightly("tuesday")

    def test_a_backup_is_a_stopped_cluster(self) -> None:
        for folder in (self.backup, self.backup / "machines/m0", self.backup / "machines/m1"):
            self.assertEqual(self.succeed("result", "--dir", folder, "nightly"), "monday\n")
            for command in (["delete", "nightly"], ["rekey"], ["retire", "m1"], ["submit", *self.scripted()]):
                self.assert_refused("is a copy", command[0], "--dir", folder, *command[1:])
            self.succeed("down", "--dir", folder)
            self.assertEqual([machine["state"] for machine in self.status()["machines"]], ["up", "up"])
        address = self.machine("m0")["address"]
        self.assertEqual(self.succeed("result", "--dir", self.backup, "--connect", address, "nightly"), "tuesday\n")

    def test_a_backup_at_the_originals_path_on_another_host(self) -> None:
        if subprocess.run(["unshare", "-m", "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("needs root, to mount the backup")
        script = 'mount --bind "$1" "$2" && "$0" down --dir "$2" && "$0" result --dir "$2" nightly'
        command = ["unshare", "-m", "sh", "-c", script, BIN / "troth", self.backup, self.dir]
        self.assertEqual(subprocess.check_output(command, env=self.environment, text=True), "monday\n")
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")
        self.assertEqual([machine["state"] for machine in self.status()["machines"]], ["up", "up"])

    def test_a_backup_of_a_machine_that_is_off(self) -> None:
        self.troth("down")
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.succeed("down", "--dir", self.backup / "machines/m1")
        self.assertEqual(self.machine("m0")["name"], "m0")
        self.assertIn("m0", self.succeed("status", "--dir", self.folder("m1")))

    def test_the_original_is_stopped_while_its_copy_runs(self) -> None:
        self.troth("down")
        self.succeed("up", "--dir", self.backup)
        self.assertEqual(self.troth("result", "nightly"), "tuesday\n")
        self.troth("down")
        self.succeed("wait", "--dir", self.backup, "nightly")

    def test_a_stopped_keepers_own_folder_serves_by_any_path(self) -> None:
        (self.scratch / "link").symlink_to(self.folder("m1"))
        self.kill_machines("m1")
        self.assertIn("m0", self.succeed("status", "--dir", self.scratch / "link"))
