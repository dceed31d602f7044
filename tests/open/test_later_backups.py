"""A backup is restored in which a job is done, after an earlier one has let it run again."""

import shutil

from account import test_past_folders as folders
from bugs import TRIGGER


class LaterBackupTest(folders.FolderTest):
    def copy_backup_over(self) -> None:
        self.troth("down")
        shutil.copytree(self.dir / "machines", self.scratch / "later")
        self.troth("up")
        super().copy_backup_over()

    def test_wait_names_what_another_run_has_replaced_in_a_done_jobs_folder(self) -> None:
        self.lose_past("echo", b"monday", b"tuesday", b"")
        if TRIGGER:
            self.assertEqual(self.end_with(b"friday", b"")[0], 1)
        self.troth("down")
        shutil.copytree(self.scratch / "later", self.dir / "machines", dirs_exist_ok=True)
        self.troth("up")
        errors = self.attempt("wait", "--dir", self.dir, "a")[2]
        is_replaced = self.files()["out-0"] != b"monday"
        self.assertEqual(f"{self.shared}/out-0" in errors, is_replaced, "another run's file goes unnamed")
