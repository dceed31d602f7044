"""Keepers' folders that more than one cluster's folder leads to."""

import pathlib
import shutil
import sys

from harness import ClusterTest

sys.path.append(str(pathlib.Path(__file__).parents[2] / "launching"))
from ssh_lab import SshLab  # noqa: E402


class LinkTest(ClusterTest):
    def back_up_with_a_link_for(self, part: str) -> pathlib.Path:
        self.up(2)
        self.wait(self.submit(options=("--id", "a")))
        self.troth("down")
        (self.dir / part).symlink_to((self.dir / part).rename(self.scratch / "disk"))
        backup = self.scratch / "backup"
        shutil.copytree(self.dir, backup, symlinks=True)
        self.troth("up")
        for command in (["delete", "--all"], ["down"]):
            self.assert_refused("is a copy", *command, "--dir", backup)
        self.assertEqual(self.troth("result", "a"), "hello\n")
        self.assertEqual([each["state"] for each in self.status()["machines"]], ["up", "up"])
        return backup

    def test_a_backup_with_one_linked_machine_leaves_the_original_alone(self) -> None:
        backup = self.back_up_with_a_link_for("machines/m1")
        (self.folder("m1") / "keeper.launcher").unlink()  # as if it had been started by hand
        self.assert_refused("is a copy", "delete", "--all", "--dir", backup)
        self.troth("delete", "a")

    def test_one_whose_machines_are_all_linked_starts_only_as_a_restore(self) -> None:
        backup = self.back_up_with_a_link_for("machines")
        self.troth("down")
        self.assert_refused("--restored", "up", "--dir", backup)
        self.succeed("up", "--dir", backup, "--restored")
        self.assert_refused("is a copy", "delete", "--all", "--dir", self.dir)
        self.succeed("delete", "--dir", backup, "a")


class DiskTest(SshLab):
    def start_with_a_job(self, disk: pathlib.Path) -> tuple[object, ...]:
        self.hosts.write_text("alpha slots=1\nbeta slots=1\n")
        options = (*self.options, "--one-disk", "--disk", disk)
        self.troth("up", *options)
        self.wait(self.submit(options=("--id", "a")))
        return options

    def assert_runs_in(self, folder: pathlib.Path) -> None:
        self.dir = folder
        for machine in self.status()["machines"]:
            self.assertIn(folder, pathlib.Path(machine["dir"]).parents)
        self.assertEqual(self.wait("a")["result"], "hello")

    def test_a_second_cluster_with_the_same_credentials_does_not_take_the_firsts_keepers(self) -> None:
        options = self.start_with_a_job(self.scratch / "disk")
        other = self.scratch / "other"
        shutil.copytree(self.dir / "credentials", other / "credentials")
        self.assert_refused("started from another folder", "up", "--dir", other, *options)
        self.hosts.write_text("gamma slots=1\n")
        self.succeed("up", "--dir", other, *options)
        self.hosts.write_text("alpha slots=1\ngamma slots=1\n")
        self.assert_refused("started from another folder", "up", "--dir", other, *options)
        self.succeed("delete", "--dir", other, "--all")
        self.assertEqual(self.troth("result", "a"), "hello\n")

    def test_a_lost_launchers_folder_is_made_again_from_the_credentials(self) -> None:
        options = self.start_with_a_job(self.scratch / "disk")
        shutil.copytree(self.dir / "credentials", self.scratch / "again/credentials")
        shutil.rmtree(self.dir)
        self.dir = self.scratch / "again"
        self.troth("up", *options, "--restored")
        self.troth("up")
        self.assertEqual(self.troth("result", "a"), "hello\n")

    def test_a_disk_that_is_the_clusters_folder_goes_with_its_restore(self) -> None:
        self.start_with_a_job(self.dir)
        self.troth("down")
        self.assert_nothing_runs()
        restored = shutil.copytree(self.dir, self.scratch / "restored")
        self.assert_refused("--restored", "up", "--dir", restored)
        self.succeed("up", "--dir", restored, "--restored")
        self.assert_runs_in(restored)

    def test_one_inside_the_clusters_folder_goes_with_it_when_it_is_renamed(self) -> None:
        self.start_with_a_job(self.dir / "disk")
        self.troth("down")
        self.assert_nothing_runs()
        renamed = self.dir.rename(self.scratch / "renamed")
        self.succeed("up", "--dir", renamed)
        self.assert_runs_in(renamed)
