"""A job that the catalog has, beside what it did before the catalog went back."""

import os
import pathlib
import shutil
import subprocess
from typing import Any

from giving_way.test_giving_way import LONG_GRACE, RaceCase
from harness import BIN, decay, eventually
from lives.test_set_aside import SetAsideCase
from mail.test_mail import PEN_PAL, MailCase


class PastCase(SetAsideCase, MailCase, RaceCase):
    catalogs = [f"m{index}/catalog" for index in range(3)]

    def back_up_held_job(self) -> str:
        """Returns ID@LIFE."""
        self.up(3)
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        self.troth("hold", "a")
        self.back_up("m0", "m1", "m2")
        self.troth("up")
        self.troth("resume", "a")
        return f"a@{self.job('a')['life']}"

    def copy_backup_over(self) -> None:
        self.troth("down")
        shutil.copytree(self.scratch / "backup", self.dir / "machines", dirs_exist_ok=True)
        self.troth("up")

    def converse(self, *messages: bytes) -> None:
        for turn, contents in enumerate(messages):
            self.send("a", f"in-{turn}", contents)
        answers = len([each for each in messages if each])
        eventually("it answers", lambda: self.job("a").get("emitted_files") == answers)

    def await_entry(self) -> Any:
        return eventually("it is listed", lambda: self.status()["set_aside"])[0]

    def set_result_aside(self) -> tuple[str, str]:
        """Returns the names of the job and of the result."""
        job = self.back_up_held_job()
        self.converse(b"monday", b"")
        self.wait("a")
        self.copy_backup_over()
        eventually("its result is listed", lambda: self.await_entry()["state"] == "done")
        return job, self.await_entry()["name"]

    def lose_job(self, *words: object) -> str:
        """Returns its name, once it is done and set aside."""
        self.up(3, *LONG_GRACE)
        self.back_up(*self.catalogs)
        self.troth("up")
        name = "{id}@{life}".format(**self.wait(self.pen_pal(*words)))
        self.restore(*self.catalogs)
        self.troth("up")
        self.await_set_aside(name)
        return name


class NameTest(PastCase):
    def test_unlisted_letters_are_not_taken_for_their_job(self) -> None:
        self.back_up_held_job()
        self.converse(b"monday")
        self.copy_backup_over()
        self.troth("resume", "a")
        self.converse(b"tuesday", b"")
        self.wait("a")
        name = self.await_entry()["name"]
        self.assert_refused("they go when that job is deleted", "delete", "--dir", self.dir, name)
        self.assert_refused("has no result", "result", "--dir", self.dir, name, "--out", self.out)
        self.assertEqual(self.written(), {"out-0": b"monday"})
        self.assertEqual(self.troth("result", "a", "--out", self.out), "1\n")
        self.assertEqual(self.written(), {"out-0": b"tuesday"})

    def test_a_cancelled_job_is_not_taken_for_its_earlier_result(self) -> None:
        job, result = self.set_result_aside()
        self.troth("cancel", job)
        self.wait(job, "cancelled")
        self.assert_refused(f"delete {result} first", "delete", "--dir", self.dir, job)
        self.troth("down")
        self.assert_refused(result, "result", "--dir", self.dir, job, "--out", self.out)
        self.assertEqual(self.troth("result", result, "--out", self.out), "1\n")

    def test_a_stopped_cluster_does_not_give_the_earlier_result_for_the_job(self) -> None:
        job, result = self.set_result_aside()
        self.troth("resume", "a")
        self.converse(b"tuesday")
        self.attempt("result", "--dir", self.dir, "a", "--out", self.out)
        self.troth("down")
        for name in ("a", job):
            self.assertEqual(self.attempt("result", "--dir", self.dir, name, "--out", self.out)[:2], (1, ""))
        self.assertEqual(self.written(), {"out-0": b"tuesday"})

    def test_a_job_that_makes_its_earlier_result_again_has_it_when_stopped(self) -> None:
        _, result = self.set_result_aside()
        self.troth("delete", result)
        eventually("it has gone", lambda: self.await_entry()["state"] == "unlisted")
        self.troth("down")
        self.troth("up")
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        self.wait("a")
        self.troth("down")
        self.assertEqual(self.troth("result", "a", "--out", self.out), "1\n")

    def test_a_machine_that_was_away_does_not_hide_a_result_that_is_made_again(self) -> None:
        self.set_result_aside()
        eventually("both copies are listed", lambda: len(self.await_entry()["copies"]) == 2)
        entry = self.await_entry()
        self.troth("up", "--machines", 4)
        note = self.folder("m3") / "deleted"
        eventually("it has heard", lambda: entry["result_blob"]["hash"] in note.read_text())
        self.give_notice("m3")
        self.troth("resume", "a")
        self.converse(b"monday", b"")
        self.wait("a")
        self.troth("down")
        self.assertEqual(self.troth("result", "a", "--out", self.out), "1\n")

    def test_a_job_whose_deletion_was_undone_keeps_its_variables(self) -> None:
        self.back_up_held_job()
        self.troth("cancel", "a")
        self.troth("delete", "a")
        self.copy_backup_over()
        self.troth("down")
        self.troth("up")
        self.troth("resume", "a")
        self.converse(b"")
        self.wait("a")


class FileTest(PastCase):
    def drain(self, copy: pathlib.Path) -> None:
        self.give_notice(copy.parents[2].name)
        self.wipe(copy.parents[2].name)

    def test_a_job_that_was_lost_before_its_end_gives_its_emitted_files(self) -> None:
        self.up()
        self.back_up("m0/catalog")
        self.troth("up")
        self.talk(self.pen_pal("echo"))
        self.restore("m0/catalog")
        self.troth("up")
        self.out.mkdir()
        (self.out / "out-0").write_text("an input, for all that is known")
        command = ("result", "--dir", self.dir, self.await_entry()["name"], "--out", self.out)
        self.assert_refused("before it had ended", *command)
        self.assertIn("an input", (self.out / "out-0").read_text())
        (self.out / "out-0.result").rename(self.out / "out-0")
        self.assertEqual(self.written(), self.echoes())

    def test_a_result_comes_with_the_emitted_files_that_its_job_still_has(self) -> None:
        self.up(3)
        self.troth("submit", "--id", "a", "--", PEN_PAL, "echo")
        self.converse(b"monday")
        self.troth("hold", "a")
        self.back_up("m0", "m1", "m2")
        self.troth("up")
        self.troth("resume", "a")
        self.converse(b"monday", b"tuesday", b"")
        result = f"a@{self.wait('a')['result_blob']['hash']}"
        self.copy_backup_over()
        self.await_set_aside(result)
        eventually("it is whole", lambda: self.attempt("result", "--dir", self.dir, result, "--out", self.out)[0] == 0)
        self.assertEqual(self.written(), {"out-0": b"monday", "out-1": b"tuesday"})

    def test_a_result_says_that_its_emitted_file_is_missing(self) -> None:
        name = self.lose_job("write", "note", "text")
        self.troth("down")
        for copy in self.copies()["note"]:
            copy.unlink()
        self.troth("up")
        self.assert_refused("has lost 1 of the job's 1 emitted files", "result", "--dir", self.dir, name)

    def test_copies_that_are_cut_short_are_mended(self) -> None:
        self.lose_job("write", "note", "text" * 1000)
        files = [file for file in sorted(self.kept("*"), reverse=True) if file.read_bytes().startswith(b"{")]
        sound = {file: file.read_bytes() for file in {file.name: file for file in files}.values()}
        self.assertEqual(len(sound), 2)
        for file, contents in sound.items():
            os.truncate(file, len(contents) - 1)
        eventually("they are mended", lambda: all(file.read_bytes() == each for file, each in sound.items()))

    def test_many_files_move_beside_one_that_is_lost(self) -> None:
        name = self.lose_job("flood", 300, 10)
        lost = next(iter(self.copies().values()))
        for copy in lost:
            decay(copy)
        for copy in lost:
            self.troth("up", "--machines", 5)
            self.drain(copy)
        self.troth("down")
        self.assert_refused("have 299 of", "result", "--dir", self.dir, name, "--out", self.out)

    def test_inputs_are_found_wherever_they_have_moved(self) -> None:
        self.up(16)
        blocker = self.submit_held()
        jobs = [self.submit() for _ in range(16)]
        for job in jobs:
            self.troth("hold", job)
        self.troth("cancel", blocker)
        self.troth("down")
        # As drains would have left them, after the catalog's snapshot.
        for index, job in enumerate(jobs):
            shutil.rmtree(self.folder(f"m{index}") / "cache")
            (target := self.folder(f"m{index}") / "kept/node0").mkdir(exist_ok=True)
            for file in self.kept(job):
                file.rename(target / file.name)
        self.troth("up")
        for job in jobs:
            self.troth("resume", job)
        for job in jobs:
            self.wait(job)

    def test_a_copy_that_cannot_be_read_hides_no_other(self) -> None:
        self.up(2)
        self.wait(job := self.pen_pal("write", "note", "text"))
        self.troth("down")
        self.copies()["note"][0].chmod(0)
        unprivileged = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
        subprocess.run([*unprivileged, BIN / "troth", "result", "--dir", self.dir, job, "--out", self.out], check=True)
        self.assertEqual(self.written()["note"], b"text")
