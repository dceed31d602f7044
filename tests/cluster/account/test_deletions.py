"""A deletion takes no result but the one that it names."""

import pathlib
import shutil
import unittest

from account.test_pasts import PastCase
from harness import eventually
from isolation import isolate, shell
from mail.test_mail import PEN_PAL


class AwayTest(PastCase):
    """The one holder of a set-aside result has been down since the coordinator began."""

    def finish_and_go_back(self, is_listed: bool) -> str:
        """Returns ID@LIFE. The catalog has that job as ended if it `is_listed`, and otherwise lacks it."""
        self.up(4)
        self.voters = self.settle()["catalog"]["holders"]
        (self.away,) = set(self.names()) - set(self.voters)
        catalogs = [f"{name}/catalog" for name in self.names()]
        submission = ("submit", "--id", "a", "--", PEN_PAL, "echo")
        if is_listed:
            self.troth(*submission)
            self.troth("hold", "a")
        self.back_up(*catalogs)
        self.troth("up")
        self.troth(*(("resume", "a") if is_listed else submission))
        self.converse(b"")
        done = self.wait("a")
        self.digest = done["result_blob"]["hash"]
        self.restore(*catalogs)
        contents = self.results()[0].read_bytes()
        if is_listed:
            for file in self.results():
                file.unlink()
            self.troth("up")
            self.attempt("cancel", "--dir", self.dir, "a")
            self.troth("down")
        self.leave_only_one_copy(contents)
        return f"a@{done['life']}"

    def results(self) -> list[pathlib.Path]:
        return [file for file in self.kept("a") if file.suffix == f".{self.digest}"]

    def leave_only_one_copy(self, contents: bytes) -> None:
        (folder := self.folder(self.away) / "kept/node0").mkdir(parents=True, exist_ok=True)
        (folder / f"a.{self.digest}").write_bytes(contents)
        self.troth("up")
        eventually("it has two copies", lambda: len(self.await_entry()["copies"]) > 1 and len(self.results()) > 1)
        self.await_a_release()
        self.troth("down")
        for file in self.results():
            if file.parent != folder:
                file.unlink()
        self.start_keepers(*self.voters)
        eventually("the machine is down", lambda: self.machine(self.away)["state"] == "down")

    def assert_it_stays(self) -> None:
        self.troth("up")
        self.await_a_release()
        self.assertEqual(self.troth("result", f"a@{self.digest}", "--out", self.out), "0\n")

    def test_its_job_is_not_deleted(self) -> None:
        self.finish_and_go_back(is_listed=True)
        self.troth("delete", "--all")
        self.assert_refused(f"delete a@{self.digest} first", "delete", "--dir", self.dir, "a")
        self.assert_it_stays()

    def test_nor_is_the_rest_of_a_job_that_the_catalog_lacks(self) -> None:
        name = self.finish_and_go_back(is_listed=False)
        self.assertEqual(self.await_set_aside(name)[0]["state"], "unfinished")
        self.assert_refused(f"delete a@{self.digest} first", "delete", "--dir", self.dir, name)
        self.assert_it_stays()

    def test_it_can_be_deleted_by_its_name(self) -> None:
        self.finish_and_go_back(is_listed=True)
        self.troth("delete", f"a@{self.digest}")
        self.troth("delete", "--unheard", "a")
        self.troth("up")
        eventually("all has gone", lambda: not self.kept("a"))


class RemadeTest(PastCase):
    def test_a_deletion_does_not_take_a_later_result_with_the_same_contents(self) -> None:
        _, name = self.set_result_aside()
        for _ in range(2):
            self.troth("delete", name)
            eventually("it has gone", lambda: self.await_entry()["state"] == "unlisted")
            shutil.rmtree(self.scratch / "backup")
            self.back_up("m0", "m1", "m2")
            self.troth("up")
            self.troth("resume", "a")
            self.converse(b"monday", b"")
            name = f"a@{self.wait('a')['result_blob']['hash']}"
            self.copy_backup_over()
            self.await_a_release()
            self.await_set_aside(name)
            self.assertEqual(self.troth("result", name, "--out", self.out), "1\n")
            self.troth("down")
            self.assertEqual(self.troth("result", name, "--out", self.out), "1\n")
            self.troth("up")

    def test_nor_does_one_that_reaches_the_keepers_only_after_they_have_packed_it(self) -> None:
        _, name = self.set_result_aside()
        self.troth("delete", name)
        eventually("it has gone", lambda: self.await_entry()["state"] == "unlisted")
        shutil.rmtree(self.scratch / "backup")
        self.back_up("m0", "m1", "m2")
        self.troth("up")
        self.await_a_release()
        for note in self.dir.glob("machines/*/deleted"):
            note.unlink()  # as if they had yet to hear
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        name = f"a@{self.wait('a')['result_blob']['hash']}"
        self.copy_backup_over()
        self.await_a_release()
        self.assertEqual(self.troth("result", name, "--out", self.out), "1\n")


class WaitingCase(PastCase):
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


class CancelTest(WaitingCase):
    def test_a_cancel_takes_no_confirmed_result_whose_copies_were_made_again_meanwhile(self) -> None:
        self.up(2)
        digest = self.wait_for_room()
        for copy in list(self.dir.glob(f"machines/*/kept/*/a.{digest}")):
            self.troth("down")
            copy.unlink()
            self.troth("up")
            eventually("it is copied again", copy.exists)
            eventually("it waits for room", lambda: "No space" in self.job("a")["waiting"])
        self.troth("cancel", "a")
        self.await_a_release()
        self.assertEqual(self.troth("result", f"a@{digest}", "--out", self.out), "1\n")

    def test_a_cancel_hides_no_result_whose_holders_are_down(self) -> None:
        self.up(4)
        voters = self.settle()["catalog"]["holders"]
        (away,) = set(self.names()) - set(voters)
        digest = self.wait_for_room()
        self.troth("cancel", "a")
        self.troth("down")
        copies = list(self.dir.glob(f"machines/*/kept/*/a.{digest}"))
        shutil.copy(copies[0], self.scratch)
        for copy in copies:
            copy.unlink()
        (folder := self.folder(away) / "kept/node0").mkdir(parents=True, exist_ok=True)
        shutil.copy(self.scratch / copies[0].name, folder)
        (self.folder(away) / "provisional-results" / copies[0].name).unlink(missing_ok=True)
        self.start_keepers(*voters)
        eventually("the machine is down", lambda: self.machine(away)["state"] == "down")
        self.await_a_release()
        self.troth("cancel", "a")
        self.troth("down")
        self.assertEqual(self.troth("result", f"a@{digest}", "--out", self.out), "1\n")

    def test_cancelling_a_job_that_has_made_its_result_again_deletes_none(self) -> None:
        self.up(3)
        name = f"a@{self.wait_for_room()}"
        self.troth("cancel", "a")
        self.troth("down")
        self.assertEqual(self.troth("result", name, "--out", self.out), "1\n")
        self.assertEqual(self.attempt("result", "--dir", self.dir, "a", "--out", self.out)[:2], (1, ""))


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
