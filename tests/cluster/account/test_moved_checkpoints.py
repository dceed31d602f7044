"""Checkpoints follow their keeper."""

import shutil
import unittest

from account.test_checkpoints import ChainCase
from isolation import isolate, shell


class MovedCheckpointTest(ChainCase):
    def stop_with_saved_work(self, *options: object) -> None:
        self.up(2, *options)
        self.chains("a", 2)
        self.troth("hold", "a")
        self.troth("down")

    def test_a_moved_cluster_keeps_the_checkpoints_in_its_checkpoint_dir(self) -> None:
        self.stop_with_saved_work("--checkpoint-dir", self.scratch / "saved")
        self.dir = shutil.copytree(self.dir, self.scratch / "moved", symlinks=True)
        self.troth("up", "--restored")
        self.troth("resume", "a")
        self.assert_none_began_again("a")

    def test_they_go_to_each_new_checkpoint_dir(self) -> None:
        self.stop_with_saved_work()
        (disk := self.scratch / "disk").mkdir()
        shell(f"mount -t tmpfs -o mode=700,size=8k disk {disk}")
        self.addCleanup(shell, f"umount --lazy {disk}")
        saved = self.on_disks("checkpoints/*/*/*")
        self.assert_refused("has no room for the checkpoints", "up", "--dir", self.dir, "--checkpoint-dir", disk)
        self.attempt("down", "--dir", self.dir)
        self.assertEqual(self.on_disks("checkpoints/*/*/*"), saved)
        shell(f"mount -o remount,size=1g disk {disk}")
        for folder in (disk, self.scratch / "saved"):
            self.troth("up", "--checkpoint-dir", folder)
            self.troth("down")
        self.assertEqual([*disk.iterdir(), *self.on_disks("checkpoints/*")], [])
        self.troth("up")
        self.troth("resume", "a")
        self.assert_none_began_again("a")

    def test_they_go_to_one_inside_a_keepers_own_folder(self) -> None:
        self.stop_with_saved_work()
        for folder in (self.folder("m0") / "checkpoints", self.scratch / "saved"):
            self.troth("up", "--checkpoint-dir", folder)
            self.troth("down")
            self.assertEqual(len(list(folder.glob("*/a/parts"))), 2)
            self.assertEqual(self.on_disks("checkpoints/a"), {})
        self.troth("up")
        self.troth("resume", "a")
        self.assert_none_began_again("a")

    def test_a_folder_that_has_been_opened_to_all_is_not_left_in_silence(self) -> None:
        self.stop_with_saved_work("--checkpoint-dir", old := self.scratch / "old")
        for folder in old.iterdir():
            folder.chmod(0o777)
        self.assert_refused("chmod o-w", "up", "--dir", self.dir, "--checkpoint-dir", self.scratch / "new")
        self.attempt("down", "--dir", self.dir)
        for folder in old.iterdir():
            folder.chmod(0o700)
        self.troth("up", "--checkpoint-dir", self.scratch / "new")
        self.troth("resume", "a")
        self.assert_none_began_again("a")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
