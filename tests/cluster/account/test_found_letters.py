"""A job that takes up its result after a restore gets back the messages and emitted files that it names."""

import pathlib
import sys

from account.test_pasts import PastCase
from harness import BIN, decay
from mail.test_mail import PEN_PAL, message

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3] / "python"))
import troth  # noqa: E402


class FoundCase(PastCase):
    def lose_programs(self) -> None:
        """As a job does soon after its end."""
        for file in [*self.dir.glob("machines/*/kept/*/*"), *self.dir.glob("machines/*/cache/*")]:
            if file.read_bytes().startswith(b"\x7fELF"):
                file.unlink()


class FoundLetterTest(FoundCase):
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
        self.lose_programs()
        for file in self.out.iterdir():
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


class IterationTest(FoundCase):
    def begin_to_read(self, *words: object) -> None:
        self.up(3)
        self.troth("submit", "--id", "a", "--", *words)
        self.troth("hold", "a")
        self.back_up("m0", "m1", "m2")
        self.troth("up")
        self.troth("resume", "a")
        self.cluster = self.enterContext(troth.Cluster.join(self.dir, command=BIN / "troth"))
        self.files = self.cluster.job("a").emitted()

    def test_python_fails_by_name_and_then_gives_each_file_once(self) -> None:
        self.begin_to_read(PEN_PAL.with_name("courier"), "script", "go", "z=1", "more", "y=2", "x=3")
        self.send("a", "go", b"")
        self.assertEqual(next(self.files).name, "z")
        self.send("a", "more", b"")
        self.wait("a")
        self.restore(*self.catalogs)
        self.lose_programs()
        self.troth("up")
        self.assertRaisesRegex(troth.Error, "the catalog has gone back", list, self.files)
        self.assertEqual(sorted(file.name for file in self.cluster.job("a").emitted()), ["x", "y", "z"])

    def test_python_puts_together_no_two_pasts(self) -> None:
        self.begin_to_read(PEN_PAL, "echo")
        self.converse(b"monday")
        self.assertEqual(next(self.files).read(), b"monday")
        self.copy_backup_over()
        self.troth("resume", "a")
        self.converse(b"tuesday", b"wednesday", b"")
        self.assertRaisesRegex(troth.Error, "the catalog has gone back", list, self.files)
