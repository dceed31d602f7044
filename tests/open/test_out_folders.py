"""What a job did before its catalog went back lies outside the cluster too."""

from account.test_past_folders import FolderCase
from bugs import TRIGGER
from harness import eventually

ISOLATED = True


class OutFolderTest(FolderCase):
    def test_a_done_jobs_folder_has_no_file_of_a_past_whose_result_is_gone(self) -> None:
        self.lose_past("name", b"monday")
        name = self.await_result()
        if TRIGGER:
            self.troth("delete", name)
            eventually("it has gone", lambda: not any(name.partition("@")[2] in file.name for file in self.kept("a")))
        status, errors = self.end_with(b"friday")
        self.assertEqual(status, 1, "it has files of two pasts")
        self.assertIn("monday", errors)
