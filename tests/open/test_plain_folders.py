"""A job's `--out` is seen without extended attributes, and its catalog goes back."""

from account import test_past_folders as folders
from bugs import TRIGGER


class PlainFolderTest(folders.FolderTest):
    def test_a_users_file_may_have_a_listed_name(self) -> None:
        self.lose_past_without_attributes()
        (self.shared / "monday").unlink()
        (self.shared / ("monday" if TRIGGER else "sunday")).write_bytes(b"the user's")
        self.assertEqual(self.end_with(b"friday")[0], 0, "the user's file has failed it")
