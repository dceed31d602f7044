"""A client's receipt is evidence of a job that the catalog has lost."""

import unittest

from account.test_pasts import PastCase
from harness import eventually
from isolation import isolate


class LostHoldersCase(PastCase):
    def restore_without_holders(self) -> tuple[str, set[str]]:
        """Returns the name of a done job, and its holders. They are down, and the others have only a letter of it."""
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
        (third := self.folder(min(set(names) - holders)) / "kept/node0").mkdir(exist_ok=True)
        (third / letter.name).write_bytes(letter.read_bytes())
        self.start_keepers(*sorted(set(names) - holders))
        eventually("they answer", lambda: self.attempt("status", "--dir", self.dir)[0] == 0)
        return "{id}@{life}".format(**done), holders


class ReceiptTest(LostHoldersCase):
    def states(self) -> dict[str, str]:
        return {each["name"]: each["state"] for each in self.status()["set_aside"]}

    def test_forget_spares_machines_that_may_have_an_accepted_jobs_result(self) -> None:
        name, holders = self.restore_without_holders()
        self.assert_refused(name, "forget", "--dir", self.dir, *holders)
        self.troth("up")
        eventually("it is listed", lambda: self.states()[name] == "done")
        self.assertEqual(self.troth("result", name, "--out", self.out), "written\n")
        self.assertEqual(self.written(), {"note": b"text", "result": b""})


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
