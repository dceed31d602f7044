"""A job's `--out` is seen without extended attributes."""

from account import test_past_folders as folders
from bugs import TRIGGER
from mail.test_mail import PEN_PAL


class PlainFolderTest(folders.FolderTest):
    def test_a_users_file_may_have_a_listed_name(self) -> None:
        self.lose_past_without_attributes()
        (self.shared / "monday").unlink()
        (self.shared / ("monday" if TRIGGER else "sunday")).write_bytes(b"the user's")
        self.assertEqual(self.end_with(b"friday")[0], 0, "the user's file has failed it")

    def test_a_users_file_fails_no_job_whose_writer_sees_no_marks(self) -> None:
        self.hide_attributes(False)
        self.up(3)
        self.shared = self.scratch / "shared"
        self.shared.mkdir()
        (self.shared / "notes").write_bytes(b"the user's")
        self.troth("submit", "--id", "a", "--out", self.shared, "--", PEN_PAL, "name")
        self.troth("hold", "a")
        self.hide_attributes(TRIGGER)
        self.assertEqual(self.end_with(b"friday")[0], 0, "the user's file has failed it")
