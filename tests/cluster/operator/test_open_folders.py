"""Folders in which another account could put its own in the place of a cluster's."""

import grp
import os
import unittest

from harness import ClusterTest

OTHER_ACCOUNT = 54321


@unittest.skipUnless(os.geteuid() == 0, "only root can give a folder to another account")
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

    def test_nor_may_another_account_have_made_one_first(self) -> None:
        self.above.chmod(0o1777)
        self.dir.parent.mkdir()
        os.chown(self.dir.parent, OTHER_ACCOUNT, OTHER_ACCOUNT)
        self.assert_refused(f"{self.dir.parent} belongs to another account", "up", "--dir", self.dir)

    def test_a_group_with_other_accounts_may_not_write_to_the_folder(self) -> None:
        self.dir.mkdir(parents=True)
        for folder in (self.above, self.dir.parent, self.dir):
            folder.chmod(0o775)
        os.chown(self.dir, 0, grp.getgrnam("users").gr_gid)
        self.assert_refused("chmod g-w", "up", "--dir", self.dir)
        os.chown(self.dir, 0, 0)
        self.up()

    def test_folders_that_troth_makes_pass_under_any_umask(self) -> None:
        self.addCleanup(os.umask, os.umask(0))
        self.up()
        self.wait(self.submit())
