"""A client's receipt is evidence of a job that the catalog has lost, and so is any file of that job."""

import shutil
import unittest

from account.test_pasts import PastCase
from harness import eventually
from isolation import isolate
from large_data.striped import PIECES, STRIPES
from mail.test_mail import PEN_PAL

SEGMENT = b'{"annex":"segment"'
MESSAGE = b'{"annex":"sent"'


class LostHoldersCase(PastCase):
    def restore_without_holders(self, leaves_letter: bool = False) -> tuple[str, set[str]]:
        """Returns a done job's name and its holders. They are down, and the others have at most a letter of it."""
        self.up(7)
        voters = set(self.settle()["catalog"]["holders"])
        names = self.names()
        catalogs = [f"{name}/catalog" for name in names]
        self.back_up(*catalogs)
        self.troth("up")
        while True:
            done = self.wait(self.pen_pal("write", "note", "text"))
            holders = {copy["machine"] for copy in done["result_copies"]}
            if len(holders & voters) < 2:
                break
            self.troth("delete", done["id"])
        self.restore(*catalogs)
        letter = next(file for file in self.copies()["note"] if file.stem == done["id"])
        contents = letter.read_bytes()
        for name in set(names) - holders:
            shutil.rmtree(self.folder(name) / "kept/node0", ignore_errors=True)
        if leaves_letter:
            (third := self.folder(min(set(names) - holders)) / "kept/node0").mkdir()
            (third / letter.name).write_bytes(contents)
        self.start_keepers(*sorted(set(names) - holders))
        eventually("they answer", lambda: self.attempt("status", "--dir", self.dir)[0] == 0)
        return "{id}@{life}".format(**done), holders


class ReceiptTest(LostHoldersCase):
    def states(self) -> dict[str, str]:
        return {each["name"]: each["state"] for each in self.status()["set_aside"]}

    def test_forget_spares_machines_that_may_have_an_accepted_jobs_result(self) -> None:
        self.assert_spared(*self.restore_without_holders())

    def test_so_it_does_if_another_has_a_letter_of_that_job(self) -> None:
        self.assert_spared(*self.restore_without_holders(leaves_letter=True))

    def test_such_a_letter_needs_no_receipt(self) -> None:
        name, holders = self.restore_without_holders(leaves_letter=True)
        shutil.rmtree(self.dir / "receipts")
        self.assert_spared(name, holders)

    def assert_spared(self, name: str, holders: set[str]) -> None:
        self.assert_refused(name, "forget", "--dir", self.dir, *holders)
        self.troth("up")
        eventually("it is listed", lambda: self.states()[name] == "done")
        self.assertEqual(self.troth("result", name, "--out", self.out), "written\n")
        self.assertEqual(self.written(), {"note": b"text", "result": b""})


class AnnexTest(PastCase):
    """A result that is seen names a file that only a machine which has been down since the restore has."""

    def assert_keeps_its_machine(self, start: bytes) -> None:
        self.up(4)
        voters = self.settle()["catalog"]["holders"]
        (away,) = set(self.names()) - set(voters)
        catalogs = [f"{name}/catalog" for name in self.names()]
        self.back_up(*catalogs)
        self.troth("up")
        if start == SEGMENT:
            self.troth("submit", "--id", "a", "--", STRIPES, "write", PIECES)
        else:
            self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
            self.converse(b"")
        name = f"a@{self.wait('a')['life']}"
        self.restore(*catalogs)
        files = {file.name: file.read_bytes() for file in self.kept("a")}
        annex = next(each for each, contents in files.items() if contents.startswith(start))
        for file in self.kept("a"):
            file.unlink()
        for each, contents in files.items():
            (folder := self.folder(away if each == annex else voters[0]) / "kept/node0").mkdir(exist_ok=True)
            (folder / each).write_bytes(contents)
        self.start_keepers(*voters)
        eventually("the result is listed", lambda: self.status()["set_aside"][0]["state"] == "done")
        eventually("the machine is down", lambda: self.machine(away)["state"] == "down")
        self.assert_refused(name, "forget", "--dir", self.dir, "--unheard", away)
        self.troth("delete", name)
        self.troth("forget", "--unheard", away)

    def test_a_segment(self) -> None:
        self.assert_keeps_its_machine(SEGMENT)

    def test_a_message(self) -> None:
        self.assert_keeps_its_machine(MESSAGE)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
