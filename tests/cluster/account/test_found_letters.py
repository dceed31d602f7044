"""A job that takes up its result after a restore gets back the messages and emitted files that it names."""

from account.test_pasts import PastCase
from harness import decay
from mail.test_mail import PEN_PAL, message


class FoundLetterTest(PastCase):
    def finish_after_backup(self, turns: int, *options: object) -> None:
        """Leaves the cluster stopped, with a catalog that knows only the first turn."""
        self.up(3)
        self.troth("submit", "--id", "a", *options, "--", PEN_PAL, "echo")
        self.talk("a", 1)
        self.back_up(*self.catalogs)
        self.troth("up")
        self.talk("a", turns)
        self.assert_echoed("a")
        self.restore(*self.catalogs)
        for file in [*self.dir.glob("machines/*/kept/*/*"), *self.dir.glob("machines/*/cache/*"), *self.out.iterdir()]:
            if file.parent == self.out or file.read_bytes().startswith(b"\x7fELF"):
                file.unlink()

    def test_a_running_cluster_gives_them(self) -> None:
        self.finish_after_backup(3)
        self.troth("up")
        report = self.wait("a")
        self.assertEqual((report["messages"], report["emitted_files"]), (5, 4))
        self.assertEqual(self.troth("result", "a", "--out", self.out), "4\n")
        self.assertEqual(self.written(), self.echoes())
        self.send("a", "in-2", message(2))
        self.assert_refused("other bytes", "send", "--dir", self.dir, "a", "in-2", self.file(b"other"))

    def test_they_are_delivered_again(self) -> None:
        self.finish_after_backup(2, "--out", self.out)
        self.troth("up")
        self.wait("a")
        self.assertEqual(self.written(), self.echoes())

    def test_one_that_is_lost_costs_only_itself(self) -> None:
        self.finish_after_backup(3)
        for copy in [*self.copies()["out-2"], self.copies()["out-3"][0]]:
            decay(copy)
        self.troth("up")
        self.wait("a")
        self.assert_refused("has lost 1 of the job's 4", "result", "--dir", self.dir, "a", "--out", self.out)
        self.assertEqual(self.written() | {"out-2": message(2)}, self.echoes())
