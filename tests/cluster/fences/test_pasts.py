"""A restored catalog gives a job a second past. No command mixes the two, or gives what was never confirmed."""

import json
import os
import pathlib
import shutil
import signal
import subprocess

from envoys import ENVOY, EnvoyCase, contents
from harness import eventually
from mail.test_mail import PEN_PAL


class PastTest(EnvoyCase):
    def back_up(self, name: str) -> None:
        self.troth("down")
        shutil.copytree(self.dir, self.scratch / name, symlinks=True)

    def go_back(self) -> None:
        """To the backup "first", with what has been kept since in the backup "second"."""
        self.back_up("second")
        for part in ("kept", "cache", "checkpoints"):
            shutil.rmtree(self.folder("m0") / part)
        shutil.copytree(self.scratch / "first", self.dir, dirs_exist_ok=True)
        self.troth("up")

    def bring_back_kept_files(self) -> None:
        shutil.copytree(self.scratch / "second/machines/m0/kept", self.folder("m0") / "kept", dirs_exist_ok=True)

    def begin_held(self, job: str) -> None:
        self.troth("hold", job)
        self.back_up("first")
        self.troth("up")
        self.troth("resume", job)

    def answer_monday_and_then_tuesday(self) -> str:
        self.up()
        self.begin_held(job := self.troth("submit", "--", PEN_PAL, "echo").strip())
        for turn in range(2):
            self.tell(job, f"in-{turn}", "monday")
        eventually("both are answered", lambda: self.job(job)["emitted_files"] == 2)
        self.go_back()
        self.troth("resume", job)
        self.tell(job, "in-0", "tuesday")
        return job

    def test_a_stopped_cluster_with_two_pasts_and_no_result_gives_no_file(self) -> None:
        job = self.answer_monday_and_then_tuesday()
        self.troth("down")
        self.bring_back_kept_files()
        self.assert_refused("two contents", "result", "--dir", self.dir, job, "--out", "none")
        self.assertEqual(contents(self.scratch / "none"), {})

    def test_a_stopped_cluster_gives_the_files_that_the_result_names(self) -> None:
        job = self.answer_monday_and_then_tuesday()
        self.tell(job, "in-1", "")
        self.wait(job)
        self.troth("down")
        self.bring_back_kept_files()
        self.assertEqual(self.troth("result", job, "--out", "all"), "1\n")
        self.assertEqual(contents(self.scratch / "all"), {"out-0": "tuesday"})
        for file in self.folder("m0").glob("kept/*/*"):
            if file.read_bytes().endswith(b"\ntuesday"):
                file.unlink()
        self.assert_refused("have 0 of", "result", "--dir", self.dir, job, "--out", "none")
        self.assertEqual(contents(self.scratch / "none"), {})

    def find_mondays_result_after(self, text: str) -> str:
        self.up()
        self.begin_held(job := self.envoy("reply"))
        self.tell(job, "load", "monday")
        self.wait(job)
        self.go_back()
        self.tell(job, "load", text)
        self.leave_only_the_result_of(job)
        return job

    def leave_only_the_result_of(self, job: str) -> None:
        self.troth("down")
        self.bring_back_kept_files()
        for file in [*self.folder("m0").glob(f"kept/*/{job}.*"), *self.folder("m0").glob("cache/*")]:
            if file.read_bytes().startswith(b"\x7fELF"):
                file.unlink()
        self.troth("up")

    def test_a_result_of_the_same_message_is_taken_up(self) -> None:
        self.assertEqual(self.wait(self.find_mondays_result_after("monday"))["result"], "monday")

    def test_a_result_of_another_message_is_set_aside(self) -> None:
        error = self.wait(self.find_mondays_result_after("tuesday"), "failed")["error"]
        self.assertIn("the message 'load'", error)
        self.troth("down")
        self.assertEqual(self.troth("result", error.split()[-1]), "monday\n")

    def test_a_copy_that_has_kept_its_mark_outlasts_the_other_past(self) -> None:
        self.up()
        self.begin_held(job := self.envoy("reply"))
        self.tell(job, "load", "monday")
        copy = pathlib.Path(self.wait(job)["result_copies"][0]["path"])
        self.go_back()
        self.troth("down")
        program = next(file for file in copy.parent.iterdir() if file.read_bytes().startswith(b"\x7fELF"))
        self.bring_back_kept_files()
        (self.folder("m0") / "provisional-results").mkdir(exist_ok=True)
        (self.folder("m0") / "provisional-results" / copy.name).touch()
        self.troth("up")
        self.troth("resume", job)
        self.tell(job, "load", "tuesday")
        self.assertEqual(self.wait(job)["result"], "tuesday")
        eventually("its files are released", lambda: not program.exists())
        self.troth("down")
        self.assertTrue(copy.exists())

    def read_mondays_result(self, machines: int) -> None:
        """Job `b` reads a file of job `a`. Neither has run in the backup, and their programs differ."""
        self.up(machines)
        self.envoy("reply", options=("--id", "a"))
        (reader := self.scratch / "reader").write_bytes(ENVOY.read_bytes() + b"\0")
        reader.chmod(0o700)
        options = ("--id", "b", "--input", "load=@a/late", "--env", "TROTH_CHECKPOINT_MS=100")
        self.troth("submit", *options, "--", reader, "recite", self.release_file)
        self.begin_held("a")
        self.tell("a", "load", "monday")

    def find_readers_result(self) -> str:
        """Returns its hash."""
        self.release()
        self.read_mondays_result(1)
        digest: str = self.wait("b")["result_blob"]["hash"]
        self.go_back()
        self.leave_only_the_result_of("b")
        eventually("the machine has said what it keeps", lambda: self.status()["set_aside"])
        return digest

    def find_readers_result_before(self, text: str) -> None:
        self.find_readers_result()
        self.troth("resume", "a")
        self.tell("a", "load", text)

    def test_a_readers_result_is_taken_up_if_its_source_ends_as_before(self) -> None:
        self.find_readers_result_before("monday")
        self.assertEqual(self.wait("b")["result"], "monday")
        self.troth("down")
        self.assertEqual(self.troth("result", "b"), "monday\n")

    def test_it_is_set_aside_if_its_source_ends_in_another_way(self) -> None:
        self.find_readers_result_before("tuesday")
        self.assertIn("the jobs that it reads", self.wait("b", "failed")["error"])

    def test_it_stays_if_its_job_is_cancelled_before_its_source_ends(self) -> None:
        digest = self.find_readers_result()
        self.troth("cancel", "b")
        self.troth("down")
        self.assertEqual(self.troth("result", f"b@{digest}"), "monday\n")

    def test_it_is_set_aside_for_as_long_as_its_source_has_not_ended(self) -> None:
        digest = self.find_readers_result()
        for _ in range(2):
            self.troth("cancel", passing := self.envoy("reply"))
            self.troth("delete", passing)
            eventually("files have been released", lambda: not list(self.folder("m0").glob(f"kept/*/{passing}.*")))
        self.assertEqual(self.troth("result", f"b@{digest}"), "monday\n")

    def test_a_stopped_cluster_does_not_give_it_once_its_source_has_ended_in_another_way(self) -> None:
        self.release()
        self.read_mondays_result(1)
        digest = self.wait("b")["result_blob"]["hash"]
        self.go_back()
        self.troth("hold", "b")
        self.troth("down")
        self.bring_back_kept_files()
        self.troth("up")
        self.troth("resume", "a")
        self.tell("a", "load", "tuesday")
        self.wait("a")
        eventually("it is listed", lambda: f"b@{digest}" in [each["name"] for each in self.status()["set_aside"]])
        self.troth("down")
        self.assert_refused(f"set aside: b@{digest}", "result", "--dir", self.dir, "b")
        self.assertEqual(self.troth("result", f"b@{digest}"), "monday\n")

    def test_a_group_does_not_go_on_from_a_source_that_has_ended_in_another_way(self) -> None:
        self.read_mondays_result(2)
        eventually("the group has read it", self.release_file.with_suffix(".reached").exists)
        before = eventually("groups are counted", lambda: self.job("b")["groups"])["checkpoints"]
        eventually("it has saved that", lambda: self.job("b")["groups"]["checkpoints"] > before + 5)
        self.back_up("second")
        shutil.copytree(self.scratch / "first", self.dir, dirs_exist_ok=True)
        self.troth("up")
        self.troth("resume", "a")
        self.tell("a", "load", "tuesday")
        eventually("it has a group again", lambda: self.job("b")["groups"])
        self.troth("hold", "b")
        self.troth("down")
        for name in ("m0", "m1"):  # as if they had been away meanwhile
            for store in self.folder(name).glob("checkpoints/b%*"):
                shutil.rmtree(store)
            for store in self.scratch.glob(f"second/machines/{name}/checkpoints/b%*"):
                store.rename(self.folder(name) / "checkpoints" / store.name)
        self.troth("up")
        self.release()
        self.troth("resume", "b")
        self.assertEqual(self.wait("b")["result"], "tuesday")

    def test_a_group_does_not_go_on_from_a_message_that_the_catalog_has_lost(self) -> None:
        self.up(2)
        job = self.envoy("ponder", self.release_file, options=("--env", "TROTH_CHECKPOINT_MS=100"))
        self.await_checkpoint(job)
        self.troth("hold", job)
        self.tell(job, "begin", "")
        self.begin_held(job)
        self.tell(job, "load", "monday")
        eventually("the group has read it", self.release_file.with_suffix(".reached").exists)
        before = eventually("groups are counted", lambda: self.job(job)["groups"])["checkpoints"]
        eventually("it has saved that", lambda: self.job(job)["groups"]["checkpoints"] > before + 5)
        self.troth("down")
        shutil.copytree(self.scratch / "first", self.dir, dirs_exist_ok=True)
        self.troth("up")
        self.tell(job, "load", "tuesday")
        self.release()
        self.troth("resume", job)
        self.assertEqual(self.wait(job)["result"], "tuesday")

    def test_a_stopped_cluster_gives_no_file_that_the_catalog_never_had(self) -> None:
        self.up(3)
        job = self.envoy("vouch", "task", self.release_file)
        eventually("the task has begun", self.release_file.with_suffix(".reached").exists)
        self.await_checkpoint(job)
        keepers = ",".join(str(machine["keeper_pid"]) for machine in self.status()["machines"])
        for pid in subprocess.check_output(["pgrep", "-x", "-P", keepers, "etcd"]).split():
            os.kill(int(pid), signal.SIGSTOP)
        self.release()

        def is_word(file: pathlib.Path) -> bool:
            line = file.read_bytes().split(b"\n")[0]
            return line.startswith(b'{"annex"') and json.loads(line).get("name") == "word"

        eventually("it has been copied", lambda: sum(map(is_word, self.dir.glob("machines/*/kept/*/*"))) == 2)
        self.clean_up()
        eventually("all have died", lambda: not self.processes())
        self.assert_refused("not running", "result", "--dir", self.dir, job, "--out", "out")
        self.assertEqual(contents(self.scratch / "out"), {})
