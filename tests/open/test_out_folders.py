"""What a job did before its catalog went back lies outside the cluster too."""

from account.test_pasts import PastCase
from bugs import TRIGGER
from mail.test_mail import PEN_PAL

ISOLATED = True


class OutFolderTest(PastCase):
    def test_a_done_jobs_folder_has_no_file_of_its_lost_past(self) -> None:
        self.up(1)
        (shared := self.scratch / "shared").mkdir()
        (shared / "notes").write_bytes(b"the user's")
        self.troth("submit", "--id", "a", "--out", shared, "--", PEN_PAL, "echo")
        self.troth("hold", "a")
        self.back_up("m0")
        self.troth("up")
        self.troth("resume", "a")
        self.converse(b"monday", *[b"tuesday"] * TRIGGER, b"")
        self.wait("a")
        self.copy_backup_over()
        self.troth("resume", "a")
        self.converse(b"friday", b"")

        status, _, errors = self.attempt("wait", "--dir", self.dir, "a")
        self.assertEqual((shared / "notes").read_bytes(), b"the user's")
        if TRIGGER:
            self.assertIn(b"tuesday", [file.read_bytes() for file in shared.rglob("*") if file.is_file()])
        if status != 0:
            return self.assertIn("out-1", errors)
        found = {file.name: file.read_bytes() for file in shared.glob("out-*")}
        self.assertEqual(found, {"out-0": b"friday"}, "it has files of two pasts")
