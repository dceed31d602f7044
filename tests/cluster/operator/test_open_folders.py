"""Folders in which another account could put its own in the place of a cluster's."""

import os
import unittest

from harness import ClusterTest


class OpenFolderTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.scratch.chmod(0o755)
        self.above = self.scratch / "above"
        self.above.mkdir()
        self.dir = self.above / "between/cluster"

    def test_no_folder_above_may_be_open_to_all(self) -> None:
        self.above.chmod(0o777)
        self.assert_refused(f"every account can write to {self.above};", "up", "--dir", self.dir)
        (self.scratch / "link").symlink_to(self.dir)
        self.assert_refused(f"every account can write to {self.above};", "up", "--dir", "link")
        self.above.chmod(0o1777)
        self.up()

    @unittest.skipUnless(os.geteuid() == 0, "needs root, to give a folder away")
    def test_a_cluster_is_refused_below_another_accounts_folder(self) -> None:
        self.dir.mkdir(parents=True)
        self.above.chmod(0o1777)
        os.chown(self.dir.parent, 65534, 65534)
        self.assert_refused(f"{self.dir.parent} belongs to another account", "up", "--dir", self.dir)
        os.chown(self.dir.parent, 0, 0)
        (link := self.above / "link").symlink_to(self.dir.parent)
        os.lchown(link, 65534, 65534)
        self.assert_refused(f"{link} belongs to another account", "up", "--dir", link / "cluster")
        self.up()

    def test_folders_that_troth_makes_pass_under_any_umask(self) -> None:
        self.addCleanup(os.umask, os.umask(0))
        self.up()
        self.wait(self.submit())
        self.assertEqual(self.succeed("run", "--workers", 1, "--disk", "new/disk", *self.scripted()), "hello\n")

    def mode_after_a_start(self) -> int:
        self.dir.chmod(0o2775)
        self.up()
        self.troth("down")
        return self.dir.stat().st_mode & 0o7777

    def test_the_group_of_a_clusters_folder_cannot_add_to_it(self) -> None:
        self.dir.mkdir(parents=True)
        self.assertEqual(self.mode_after_a_start(), 0o2755)
        self.assertEqual(self.mode_after_a_start(), 0o2755, "now that it is not empty")

    @unittest.skipUnless(os.geteuid() == 0, "needs root, to give a file away")
    def test_a_folder_that_others_can_add_to_is_refused(self) -> None:
        self.dir.mkdir(parents=True)
        (self.dir / "notes").touch()
        for owner, mode in ((65534, 0o2775), (0, 0o1775), (0, 0o1777)):
            os.chown(self.dir / "notes", owner, 65534)
            self.dir.chmod(mode)
            for command in (("up",), ("keeper", "--machines", 1, "--listen", "127.0.0.1:0", "--detach")):
                self.assert_refused(f"such as {self.dir}/troth,", *command, "--dir", self.dir)
            self.assertEqual(self.dir.stat().st_mode & 0o7777, mode)
        self.dir /= "troth"
        self.up()

    def test_an_open_folder_will_do_inside_a_private_one(self) -> None:
        self.dir.mkdir(parents=True)
        self.dir.chmod(0o1777)
        self.above.chmod(0o700)
        self.up()
