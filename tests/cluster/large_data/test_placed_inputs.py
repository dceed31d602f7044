"""Inputs that are read where they lie, and results that machines write to a shared folder."""

import os
import re
import shutil
import signal
import subprocess
import unittest

from harness import BIN, eventually
from striped import PIECES, STRIPES, StripedCase, spoil


class PlacedCase(StripedCase):
    def stored_bytes(self) -> int:
        files = [path.stat() for folder in ("cache", "kept/*") for path in self.dir.glob(f"machines/*/{folder}/*")
                 if path.name[0] != "." and (folder == "cache" or path.name.startswith("a."))]
        return sum({each.st_ino: each.st_size for each in files if each.st_size != STRIPES.stat().st_size}.values())


class SourceTest(PlacedCase):
    def read(self, source: str, *first: object, verb: str = "read") -> str:
        return self.stripes(*first, verb, "x", options=("--input", f"x=@{source}"))

    def test_a_reader_waits_for_its_source_which_stays_until_it_ends(self) -> None:
        self.up(4)
        (self.scratch / "x").write_text("a stale file that the argument names")
        self.stripes("after", self.scratch / "go", "write", PIECES, options=("--id", "a", "--machines", 3))
        reader = self.read("a/stripes", "after", self.release_file)
        self.assertEqual([self.job(reader)[key] for key in ("state", "waits_for")], ["queued", ["a"]])
        (self.scratch / "go").mkdir()
        written = self.wait("a")
        self.assert_refused(f"job {reader} reads the result", "delete", "--dir", self.dir, "a")
        self.troth("delete", "--all")
        for victim in self.holders()[-1]:
            eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
            self.kill_machines(victim)
            eventually("all is copied again", lambda: all(len(each - {victim}) == 2 for each in self.holders()))
        self.release()
        self.assertEqual(self.wait(reader)["result"], written["result"])
        self.troth("delete", "a")

    def test_a_reader_is_not_submitted_again_once_another_job_has_its_sources_id(self) -> None:
        self.up()
        self.write(pieces=3)
        submit = ("submit", "--dir", self.dir, "--id", "b", "--input", "x=@a/stripes", "--", STRIPES, "read", "x")
        self.succeed(*submit)
        self.wait(self.succeed(*submit).strip())
        self.troth("delete", "a")
        self.write(pieces=4)
        self.assert_refused("job b exists, with another", *submit)

    def test_files_of_every_form_are_read_and_not_stored_again(self) -> None:
        self.up(3)
        written = self.write()
        for file in ("empty", "first", "start", "stripes"):
            self.assertEqual(int(self.wait(self.read(f"a/{file}"))["result"]), (self.direct() / file).stat().st_size)
        grouped = self.wait(self.read(f"a@{written['life']}/start", verb="groups"))
        self.assertEqual(int(grouped["result"]), 8 * (self.direct() / "start").stat().st_size)
        self.assertEqual(grouped["groups"]["given_up"], "")
        self.assertLess(self.stored_bytes(), 3 * int(written["result"]))
        whole = self.wait(self.stripes("write", 5))
        self.assertNotIn("result_segments", whole)
        self.assertEqual(self.wait(self.read(f"{whole['id']}/stripes"))["result"], whole["result"])

    def test_a_source_that_cannot_give_the_file_is_named(self) -> None:
        self.up()
        for given, words in (("x=@a/f", "does not have"), ("x=@a", "NAME=@JOB/FILE"), ("=@a/f", "NAME=@JOB/FILE")):
            self.assert_refused(words, "submit", "--dir", self.dir, "--input", given, "--", STRIPES, "read", "x")
        self.write(pieces=2)
        (self.scratch / "y").touch()
        for option in ("--input", "--shared-input"):
            self.assert_refused("two inputs are named 'y'", "submit", "--dir", self.dir, "--input", "y=@a/first",
                                option, "y", "--", STRIPES)
        self.assertIn("job a has no file other", self.wait(self.read("a/other"), "failed")["error"])
        held = self.submit_held()
        reader = self.read(f"{held}/stripes")
        later = self.read(f"{reader}/stripes")
        self.troth("cancel", held)
        self.assertIn(f"job {held} has ended as cancelled", self.wait(reader, "failed")["error"])
        self.assertIn(f"job {reader} has ended as failed", self.wait(later, "failed")["error"])

    def test_a_damaged_copy_is_passed_over_and_two_fail_the_reader(self) -> None:
        self.up(3)
        written = self.write()
        segment = written["result_segments"][1]["hash"]
        sound = self.kept(segment)[0].read_bytes()
        spoil(self.kept(segment)[0])
        self.assertEqual(self.wait(self.read("a/stripes"))["result"], written["result"])
        eventually("it is mended", lambda: [path.read_bytes() for path in self.kept(segment)] == [sound] * 2)
        self.troth("down")
        for path in self.kept(segment):
            spoil(path)
        self.troth("up")
        self.assertIn("job a has lost every copy", self.wait(self.read("a/stripes"), "failed")["error"])


class OwnInputTest(PlacedCase):
    def test_a_large_input_stays_on_two_machines(self) -> None:
        self.up(4)
        file = self.direct() / "stripes"
        self.stripes("after", self.release_file, "read", file, options=("--id", "a"))
        self.await_checkpoint("a")
        self.assertLess(self.stored_bytes(), 4 * file.stat().st_size)
        self.kill_machines(self.job("a")["input_copies"][1]["machine"])
        self.release()
        self.assertEqual(int(self.wait("a")["result"]), file.stat().st_size)


class SharedFolderTest(PlacedCase):
    def test_a_shared_input_is_not_copied_and_must_not_change(self) -> None:
        self.up(3)
        file = self.direct(9) / "stripes"
        name = file.relative_to(self.scratch)
        report = self.wait(self.stripes("read", name, options=("--shared-input", name.parent)))
        self.assertEqual(int(report["result"]), file.stat().st_size)
        self.assertLess(self.stored_bytes(), 10_000)
        running, queued = (self.stripes("after", self.release_file, "read", each, options=("--shared-input", each))
                           for each in (file, file.with_name("first")))
        self.await_checkpoint(running)
        spoil(file)
        file.with_name("first").unlink()
        self.release()
        self.assertIn(f"the shared input {file} has changed", self.wait(running, "failed")["error"])
        self.assertIn("first cannot be read", self.wait(queued, "failed")["error"])
        self.assert_refused("not a file or a folder", "submit", "--dir", self.dir, "--shared-input", "x", "--", STRIPES)

    def test_a_shared_input_that_has_moved_is_not_replaced(self) -> None:
        self.up()
        (self.scratch / "project").mkdir()
        for name in ("first", "start"):
            (self.scratch / "project" / name).write_text(f"the {name} of all")
        self.write("--shared-input", "project/first", pieces=2)
        moved = (self.scratch / "project").rename(self.scratch / "moved")
        self.assert_refused("was not replaced", "result", "--dir", self.dir, "a", "--out", moved)
        self.assertEqual((moved / "first").read_text(), "the first of all")
        (moved / "first.result").rename(moved / "first")
        self.assert_files_right(moved, 2)

    def test_nor_is_an_input_whose_path_has_another_file_now(self) -> None:
        self.up()
        project = self.scratch / "project"
        project.mkdir()
        for name in ("first", "start"):
            (project / name).write_text(f"old {name}")
        self.write("--shared-input", "project/first", "--input", "project/start", pieces=2)
        moved = shutil.copytree(project, self.scratch / "moved")
        self.troth("result", "a", "--out", shutil.copytree(project, self.scratch / "copy"))
        for name in ("first", "start"):
            (project / name).write_text(f"new {name}")
        self.assert_refused("was not replaced", "result", "--dir", self.dir, "a", "--out", moved)
        self.assertEqual([(moved / name).read_text() for name in ("first", "start")], ["old first", "old start"])

    @unittest.skipUnless(shutil.which("strace"), "needs strace")
    def test_each_file_is_synced_before_it_gets_its_name_and_each_folder_after(self) -> None:
        def traced(log: str, *command: object) -> "subprocess.Popen[bytes]":
            tracer = ["strace", "-f", "--seccomp-bpf", "-y", "-e", "trace=fsync,/^rename", "-o", log, BIN / "troth"]
            return subprocess.Popen([*tracer, *map(str, command)], env=self.environment, cwd=self.scratch)

        self.up()
        self.troth("down")
        keeper = traced("keeper", "keeper", "--dir", self.folder("m0"))
        self.addCleanup(keeper.wait)
        self.addCleanup(self.clean_up)
        eventually("it listens", lambda: self.attempt("ready", "--dir", self.dir, "--machines", 1)[0] == 0)
        self.write("--out", "by-keeper/out", pieces=2)
        self.assertEqual(traced("client", "result", "--dir", self.dir, "a", "--out", "by-client/out").wait(), 0)
        self.assertIn("/by-client>", (self.scratch / "client").read_text())
        for writer in ("keeper", "client"):
            calls = (self.scratch / writer).read_text()
            renames = list(re.finditer(rf'/([^/"]+)", .*(?:by-{writer}/out|/fd/\d+/\.)/[a-z]+"', calls))
            self.assertEqual(len(renames), len(os.listdir(self.direct(2))))
            for rename in renames:
                self.assertTrue(f"/{rename[1]}>" in calls[:rename.start()], f"the {writer} did not sync it first")
                self.assertTrue(f"by-{writer}/out>" in calls[rename.end():], f"the {writer} did not sync its name")

    def test_machines_write_their_own_pieces_to_the_folder(self) -> None:
        self.up(3)
        for pieces in (PIECES, 5):
            report = self.wait(self.stripes("write", pieces, options=("--out", "new/out")))
            self.assertEqual(report["out"]["error"], "")
            self.assert_files_right(self.scratch / "new/out", pieces)
        self.assertFalse(any("could not write" in log.read_text() for log in self.dir.glob("machines/*/keeper.log")))

    def test_a_folder_that_cannot_take_the_files_fails_the_wait_and_loses_nothing(self) -> None:
        self.up(2)
        (self.scratch / "first").write_text("an input")
        lost = self.stripes("after", self.release_file, "write", PIECES, options=("--out", "gone"))
        spared = self.stripes("write", 5, options=("--out", ".", "--shared-input", "first"))
        (self.scratch / "gone").rmdir()
        self.release()
        self.assert_refused("could not write the result's files", "wait", "--dir", self.dir, lost)
        self.assert_fetched_right(lost)
        self.assert_refused("was not replaced", "wait", "--dir", self.dir, spared)
        self.assertEqual((self.scratch / "first").read_text(), "an input")
        self.assert_refused("cannot write to", "submit", "--dir", self.dir, "--out", "first", "--", STRIPES)

    def test_another_machine_finishes_the_files_of_one_that_dies(self) -> None:
        self.up(3)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        pids = {each["name"]: each["keeper_pid"] for each in self.status()["machines"]}
        self.stripes("write", 3 * PIECES, options=("--id", "a", "--out", "out"))
        eventually("it has begun", lambda: os.listdir(self.scratch / "out"))
        os.kill(pids["m0"], signal.SIGKILL)
        self.wait("a")
        self.assert_files_right(self.scratch / "out", 3 * PIECES)
