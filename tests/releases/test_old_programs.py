"""No program of an earlier release runs, and its unfinished jobs stand in nobody's way."""

import json
import os
import pathlib
import shutil
import signal
import sys
import tarfile
import unittest

from harness import BIN, PATIENCE_SECONDS, eventually, files_with
from isolation import isolate
from record import TOKENS
from test_releases import HERE, ReleasesTest

sys.path.insert(0, str(HERE.parents[1] / "python"))
import troth  # noqa: E402

ADVICE = "was built with another version of Troth; rebuild it"


class OldProgramTest(ReleasesTest):
    def program_of(self, release: str) -> pathlib.Path:
        with tarfile.open(HERE / release / "1.tar.xz") as packed:
            largest = max((each for each in packed if "/kept/" in each.name), key=lambda each: each.size)
            largest.name = f"program-of-{release}"
            packed.extract(largest, self.scratch)
        (program := self.scratch / largest.name).chmod(0o700)
        return program

    def contents_of(self, job: str) -> dict[str, list[str]]:
        """The machines that have each of its files."""
        holders: dict[str, list[str]] = {}
        for file in self.dir.glob(f"machines/*/kept/*/{job}.*"):
            holders.setdefault(file.name, []).append(file.parents[2].name)
        return holders

    def test_no_releases_program_is_accepted(self) -> None:
        self.up()
        for release in ("0.2.0", "e7665cb", "4e8ca06", "180993d5", "6777516b", "7705ebcd"):
            program = self.program_of(release)
            self.assert_refused(f"{program.name} {ADVICE}", "submit", "--dir", self.dir, "--", program, "say", "hi")
        self.assert_refused(ADVICE, "run", "--", program, "say", "hi")
        self.assertEqual(self.status()["jobs"], [])
        self.wait(self.troth("submit", "--", BIN / "fib", 10).strip())

    def test_one_that_a_script_starts_fails_its_job(self) -> None:
        self.up(2)
        script = self.scratch / "script"
        script.write_text(f'#!/bin/sh\nexec {self.program_of("6777516b")} say hi\n')
        script.chmod(0o700)
        report = self.wait(self.troth("submit", "--", script).strip(), "failed")
        self.assertIn(ADVICE, report["error"])
        self.assertEqual(report["attempts"], 1)

    def test_its_held_jobs_let_every_machine_go_and_keep_their_files(self) -> None:
        self.unpack(HERE / "6777516b/later.tar.xz")
        files = {job: self.contents_of(job).keys() for job in ("talking", "groups")}
        self.troth("up", "--restored")
        self.troth("up", "--machines", 6)
        for name in ("m0", "m1"):
            self.troth("retire", "--timeout", 60, name)
        self.drain("m2")
        for name in ("m0", "m1", "m2"):
            shutil.rmtree(self.folder(name))
        for job, names in files.items():
            self.assert_too_old(job)
            self.assertEqual({name: len(holders) for name, holders in self.contents_of(job).items()},
                             dict.fromkeys(names, 2))
        self.assert_refused("too old", "result", "--dir", self.dir, "talking", "--follow", "--out", "out")
        self.assertEqual((self.scratch / "out/reply-first").read_text(), f"first {TOKENS['talking']}")

    def test_their_inputs_stay_until_they_are_deleted(self) -> None:
        self.unpack(HERE / "6777516b/later.tar.xz")
        self.troth("up", "--restored")
        self.troth("cancel", "talking")
        eventually("its variables go", lambda: len(files_with(TOKENS["talking"], self.dir)) == 2)  # in its reply
        names = self.contents_of("talking").keys()
        self.troth("down")
        self.troth("up", "--machines", 4)
        self.troth("retire", "--timeout", 60, leaver := self.job("talking")["input_copies"][0]["machine"])
        shutil.rmtree(self.folder(leaver))
        self.assertEqual({name: len(holders) for name, holders in self.contents_of("talking").items()},
                         dict.fromkeys(names, 2))
        programs = [pathlib.Path(copy["path"]).read_bytes()[:4] for copy in self.job("talking")["input_copies"]]
        self.assertEqual(programs, [b"\x7fELF"] * 2)
        self.troth("delete", "talking")
        eventually("they go", lambda: not self.contents_of("talking"))

    def test_python_does_not_wait_for_one_and_can_cancel_it(self) -> None:
        self.unpack(HERE / "6777516b/later.tar.xz")
        self.troth("up", "--restored")
        with troth.Cluster.join(self.dir, command=BIN / "troth") as cluster:
            job = cluster.job("talking")
            self.assertRaisesRegex(troth.Error, "too old", job.result, PATIENCE_SECONDS)
            job.cancel()
            self.assertEqual(self.job("talking")["state"], "cancelled")
            job.delete()

    def drain(self, name: str) -> None:
        os.kill(self.machine(name)["keeper_pid"], signal.SIGTERM)
        log = self.folder(name) / "keeper.log"
        eventually("it has stopped", lambda: log.read_text().endswith("stopped\n"))

    def test_their_checkpoints_go_and_keep_no_dead_machine(self) -> None:
        self.unpack(HERE / "6777516b/later.tar.xz")
        self.assertTrue(list(self.dir.glob("machines/*/checkpoints/*")))
        self.troth("up", "--restored")
        self.kill_machines("m2")
        eventually("it is forgotten", lambda: self.attempt("forget", "--dir", self.dir, "m2")[0] == 0)
        eventually("they have gone", lambda: not list(self.dir.glob("machines/m[01]/checkpoints/*")))

    def test_its_job_takes_no_message_and_its_id_is_free_once_it_is_deleted(self) -> None:
        self.unpack(HERE / "6777516b/1.tar.xz")
        self.troth("up", "--restored")
        (self.scratch / "note").write_text("hello")
        self.assert_refused("too old", "send", "--dir", self.dir, "running", "note", "note")
        self.assert_refused("troth delete running", "submit", "--dir", self.dir, "--id", "running", *self.scripted())
        for command in ("cancel", "delete"):
            self.troth(command, "running")
        self.wait(self.submit(options=("--id", "running")))

    def test_keepers_that_die_during_the_conversion_lose_nothing(self) -> None:
        self.unpack(HERE / "e7665cb/2.tar.xz")
        settings = [self.folder(name) / "keeper.json" for name in ("m0", "m1")]
        before = settings[1].read_text()
        self.troth("up")
        self.kill_machines("m0", "m1")
        self.assertEqual([json.loads(file.read_text())["format"] for file in settings], [2, 2])
        settings[1].write_text(before)  # as if it had died after writing the spare
        self.troth("up")
        self.assertEqual(json.loads(settings[1].read_text())["format"], 2)
        self.assert_too_old("running")
        self.assertEqual(self.wait("short")["life"], "0-1")

    def test_a_folder_that_returns_later_is_converted_and_drops_what_was_deleted(self) -> None:
        self.unpack(HERE / "e7665cb/3.tar.xz")
        away = next(self.dir.glob("machines/*/kept/*/short.*")).parents[2]
        old = shutil.copytree(away, self.scratch / "old")
        self.troth("up")
        self.kill_machines(away.name)
        self.cancel_unfinished()
        self.troth("delete", "short", "running", "queued")
        for folder in ("kept", "owners"):
            shutil.rmtree(away / folder, ignore_errors=True)
        shutil.copytree(old / "kept", away / "kept")
        for note in ("keeper.spare", "standing", "deleted"):
            (away / note).unlink(missing_ok=True)
        shutil.copy(old / "keeper.json", away)
        self.troth("up", "--restored")
        eventually("they have gone", lambda: {file.stem for file in away.glob("kept/*/*")} <= {"long"})
        self.assertEqual(json.loads((away / "keeper.json").read_text())["format"], 2)
        self.assertEqual(self.status()["set_aside"], [])


if __name__ == "__main__":
    isolate()
    tests = [f"OldProgramTest.{name}" for name in vars(OldProgramTest) if name.startswith("test_")]
    unittest.main(defaultTest=tests, verbosity=2)
