"""After a restore, a job has made its set-aside result again, and waits for room in its `--out`."""

import shutil

from account.test_pasts import PastCase
from bugs import TRIGGER
from harness import eventually
from isolation import shell
from mail.test_mail import PEN_PAL

ISOLATED = True


class RemadeResultTest(PastCase):
    def wait_for_room(self) -> str:
        """Returns the result's hash."""
        (shared := self.scratch / "shared").mkdir()
        self.troth("submit", "--id", "a", "--out", shared, "--", PEN_PAL, "echo")
        self.troth("hold", "a")
        self.back_up(*self.names())
        self.troth("up")
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        digest: str = self.wait("a")["result_blob"]["hash"]
        self.copy_backup_over()
        self.await_set_aside(f"a@{digest}")
        shell(f"mount -t tmpfs -o mode=700,size=4k full {shared}")
        self.addCleanup(shell, f"umount --lazy {shared}")
        (shared / "other").write_bytes(bytes(4096))
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        eventually("it waits for room", lambda: "No space" in self.job("a")["waiting"])
        return digest

    def test_a_cancel_hides_no_result_whose_holders_are_down(self) -> None:
        self.up(4)
        voters = self.settle()["catalog"]["holders"]
        (away,) = set(self.names()) - set(voters)
        digest = self.wait_for_room()
        self.troth("cancel", "a")
        self.troth("down")
        copies = list(self.dir.glob(f"machines/*/kept/*/a.{digest}"))
        shutil.copy(copies[0], self.scratch)
        for copy in copies if TRIGGER else ():
            copy.unlink()
        (folder := self.folder(away) / "kept/node0").mkdir(parents=True, exist_ok=True)
        shutil.copy(self.scratch / copies[0].name, folder)
        (self.folder(away) / "provisional-results" / copies[0].name).unlink(missing_ok=True)
        self.start_keepers(*voters)
        eventually("the machine is down", lambda: self.machine(away)["state"] == "down")
        self.await_a_release()
        self.troth("cancel", "a")
        self.troth("down")
        self.troth("result", f"a@{digest}", "--out", self.out)

    def test_a_set_aside_result_is_read_while_its_job_keeps_the_same_bytes(self) -> None:
        self.up(1)
        digest = self.wait_for_room()
        if not TRIGGER:
            self.troth("cancel", "a")
        self.await_a_release()
        self.troth("result", f"a@{digest}", "--out", self.out)
