"""What one machine does for a job: it runs what was asked for, checks it, and touches nothing of another."""

import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import unittest
from typing import Any

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually
from test_damage import decay
from words import awkward_words, echoed

ERRAND = BIN.parent / "tests/errand"
SMALL = ("--workers", 1, "--memory", "256M")
TABLE = b"".join(str(row).encode() * 1000 for row in range(8))


class ErrandTest(ClusterTest):
    def call(self, *command: object, **how: Any) -> "subprocess.CompletedProcess[str]":
        if "input" not in how:
            how.setdefault("stdin", subprocess.DEVNULL)
        return subprocess.run(
            list(map(str, command)),
            env=self.environment,
            cwd=self.scratch,
            text=True,
            capture_output=True,
            timeout=PATIENCE_SECONDS,
            check=False,
            **how,
        )

    def errand(self, *arguments: object, options: tuple[object, ...] = (), **how: Any) -> str:
        submitted = self.call(BIN / "troth", "submit", "--dir", self.dir, *options, "--", ERRAND, *arguments, **how)
        self.assertEqual(submitted.returncode, 0, submitted.stderr)
        return submitted.stdout.strip()

    def errand_reading(self, text: str, *arguments: object, options: tuple[object, ...] = ()) -> str:
        (self.scratch / "numbers").write_text(text)
        with open(self.scratch / "numbers") as numbers:
            return self.errand(*arguments, options=options, stdin=numbers)

    def await_mark(self, suffix: str = ".reached") -> None:
        eventually(f"the job has made {suffix}", self.release_file.with_suffix(suffix).exists)

    def cached(self, machine: str, size: int) -> pathlib.Path:
        return next(path for path in self.folder(machine).glob("cache/*") if path.stat().st_size == size)


class RequestTest(ErrandTest):
    def test_arguments_arrive_as_they_were_given(self) -> None:
        self.up()
        for seed in range(12):
            words = ["echo", *awkward_words(random.Random(seed))]
            self.assertEqual(self.wait(self.errand(*words))["result"], echoed(words))
        for separator in (["--"], []):
            ran = self.call(BIN / "troth", "run", "--json", *SMALL, *separator, ERRAND, *words)
            self.assertEqual(json.loads(ran.stdout)["result"], echoed(words))

    def test_a_pipe_that_is_opened_by_name_is_sent_or_missed(self) -> None:
        self.up()
        for name in ("/dev/stdin", "/dev/fd/0"):
            ran = self.call(BIN / "troth", "run", *SMALL, "--", ERRAND, "sum", name, input="1 2 3\n")
            self.assertEqual(ran.stdout, "6\n", ran.stderr)
            job = self.errand("sum", name, input="1 2 3\n")
            self.assertIn("standard input, which was not sent", self.wait(job, "failed")["error"])

    def test_a_pipe_that_is_read_on_another_machine_just_before_the_end_is_missed(self) -> None:
        self.up(2)
        job = self.errand("sum-elsewhere", input="1 2 3\n")
        self.assertIn("standard input, which was not sent", self.wait(job, "failed")["error"])

    def test_a_standard_input_that_claims_no_size_is_sent(self) -> None:
        self.up()
        source = pathlib.Path("/proc/sys/kernel/pid_max")
        with source.open() as number:
            job = self.errand("sum-elsewhere", stdin=number)
        self.assertEqual(self.wait(job)["result"], source.read_text().strip())


class OutputTest(ErrandTest):
    def test_what_a_task_prints_after_it_has_untied_the_streams_appears(self) -> None:
        self.environment["TROTH_NODES"] = "2"
        direct = self.call(ERRAND, "print-untied")
        run = self.call(BIN / "troth", "run", "--nodes", 2, *SMALL, "--", ERRAND, "print-untied")
        for ran in (direct, run):
            text = ran.stdout + ran.stderr
            self.assertEqual([text.count(words) for words in ("block ", "remark ")], [2, 2], text)

    def test_what_is_printed_through_buffered_streams_appears_once(self) -> None:
        self.environment["TROTH_NODES"] = "2"
        direct = self.call(ERRAND, "print", "untied")
        run = self.call(BIN / "troth", "run", "--nodes", 2, *SMALL, "--", ERRAND, "print", "untied")
        for ran in (direct, run):
            text = ran.stdout + ran.stderr
            self.assertEqual([text.count(words) for words in ("block ", "remark ", "from main")], [20, 20, 1], text)

    def test_a_direct_run_that_fails_leaves_the_earlier_file_whole(self) -> None:
        self.assertEqual(self.call(ERRAND, "table", -1).stdout, "written\n")
        for arguments, words in ((("table", 5), "a singular block"), (("table-with-gap",), "an empty future")):
            ran = self.call(ERRAND, *arguments)
            self.assertEqual(ran.returncode, 1)
            self.assertIn(words, ran.stderr)
            self.assertEqual((self.scratch / "table").read_bytes(), TABLE)
            self.assertEqual(sorted(os.listdir(self.scratch)), ["table", "tmp"])

    def test_an_empty_future_among_a_files_pieces_fails_the_job(self) -> None:
        self.up(2)
        self.assertIn("'table' is an empty future", self.wait(self.errand("table-with-gap"), "failed")["error"])

    def test_nodes_that_share_a_process_share_a_log(self) -> None:
        self.troth("up", "--nodes", 2, *SMALL)
        job = self.errand("print", "threaded")
        self.wait(job)
        eventually("node 1 has them", lambda: self.troth("logs", job, "--node", 1).count("block ") == 20)

    def test_the_users_files_have_the_usual_mode(self) -> None:
        for command in ((ERRAND,), (BIN / "troth", "run", *SMALL, "--", ERRAND)):
            self.assertEqual(self.call(*command, "table", -1, umask=0o027).returncode, 0)
            self.assertEqual((self.scratch / "table").stat().st_mode & 0o777, 0o640)


class VerdictTest(ErrandTest):
    def test_a_failure_is_not_judged_by_its_words(self) -> None:
        self.up(3)
        victim = next(name for name in ("m1", "m2") if name != self.status()["coordinator"])
        self.kill_machines(victim)
        eventually("it is down", lambda: self.machine(victim)["state"] == "down")
        for words in ("the solver ran out of memory", "out of memory: live data needs more"):
            job = self.errand("throw", words)
            eventually("it ends", lambda: self.job(job)["state"] == "failed")
            self.assertEqual(self.wait(job, "failed")["error"], words)

    def test_a_signal_that_a_task_brings_on_itself_names_the_task(self) -> None:
        self.up()
        for number in (signal.SIGPIPE, signal.SIGXFSZ, signal.SIGTRAP, signal.SIGSYS):
            error = self.wait(self.errand("raise", int(number)), "failed")["error"]
            self.assertRegex(error, f"raises.*{number.name}")

    def test_a_program_whose_mode_was_lost_still_runs(self) -> None:
        self.up()
        self.wait(self.errand("echo"))
        self.cached("m0", ERRAND.stat().st_size).chmod(0o600)
        self.assertEqual(self.wait(self.errand("echo"))["attempts"], 1)

    def test_a_range_of_ports_that_is_too_short_fails_the_job(self) -> None:
        self.troth("up", "--nodes", 40, *SMALL, "--transport", "tcp", "--ports", "17100-17119")
        job = self.errand("echo")
        eventually("it ends", lambda: self.job(job)["state"] == "failed")
        self.assertIn("give --ports a range of at least", self.wait(job, "failed")["error"])


class CheckTest(ErrandTest):
    def test_a_result_that_changes_on_the_disk_is_made_again(self) -> None:
        self.up()
        keeper = self.machine("m0")["keeper_pid"]
        damages = {
            "flipped": lambda folder: decay(folder / "file-0", b"34", b"35"),
            "cut": lambda folder: os.truncate(folder / "file-0", 7000),
            "reworded": lambda folder: decay(folder / "text", b"written", b"wrotten"),
        }
        for name, damage in damages.items():
            self.release_file = self.scratch / name
            job = self.errand("table-late", self.release_file, options=("--no-checkpoints",))
            self.await_mark()
            os.kill(keeper, signal.SIGSTOP)
            self.release()
            pattern = f"work/{job}.*/result/text"
            (text,) = eventually("it is written", lambda: [p for p in self.folder("m0").glob(pattern) if p.read_text()])
            damage(text.parent)
            os.kill(keeper, signal.SIGCONT)
            self.assertEqual(self.wait(job)["result"], "written")
            self.assertEqual(self.troth("result", job), "written\n")
            self.assertEqual((self.scratch / "table").read_bytes(), TABLE)

    def test_a_repair_does_not_hide_damage_from_the_job_that_has_the_file_open(self) -> None:
        self.up(2)
        text = "1 " * 500 + "2"
        job = self.errand_reading(text, "sum-late", self.release_file, options=("--no-checkpoints",))
        self.await_mark()
        copy = self.cached("m0", len(text))
        inode = copy.stat().st_ino
        decay(copy, b"2", b"3")
        copy.touch()
        eventually("it is repaired", lambda: copy.stat().st_ino != inode)
        self.release()
        self.assertEqual(self.wait(job)["result"], "502")

    def test_a_standard_input_that_has_decayed_reaches_no_task(self) -> None:
        self.up(2)
        text = "1 " * 500 + "2"
        job = self.errand_reading(text, "sum-asked-late", self.release_file, options=("--no-checkpoints",))
        self.await_mark()
        decay(self.cached("m0", len(text)), b"2", b"3")
        self.release()
        self.assertEqual(self.wait(job)["result"], "502")

    def test_a_failure_that_another_machines_damaged_input_caused_is_not_final(self) -> None:
        self.up(2)
        (self.scratch / "input").write_text("1 " * 500)
        job = self.submit_held("--fails-if-another-reads", "r", "input", options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        decay(self.cached("m1", 1000), b"1", b"r")
        eventually("it is judged", lambda: self.job(job)["history"][0]["ended_because"])
        self.release()
        self.assertIn("on m1, its copy of input was damaged", self.wait(job)["history"][0]["ended_because"])

    def test_work_that_was_done_with_a_damaged_input_is_not_salvaged(self) -> None:
        self.up(3)
        self.environment["TROTH_CHECKPOINT_MS"] = "4000"
        text = "1 " * 500 + "2"
        job = self.errand_reading(text, "sum-between", self.release_file)
        self.await_checkpoint(job)
        decay(self.cached("m0", len(text)), b"2", b"3")
        self.release()
        self.await_mark(".read")
        tasks = self.job(job)["tasks"]
        eventually("there is work to salvage", lambda: self.job(job)["tasks"] > tasks + 30)
        os.kill(eventually("m2 has nodes", lambda: self.machine("m2")["node_pids"])[0], signal.SIGKILL)
        eventually("it starts again", lambda: self.job(job)["attempts"] > 1)
        self.release_file.with_suffix(".end").mkdir()
        self.assertEqual(self.wait(job)["result"], "502")

    def test_a_checkpoint_file_that_was_cut_does_not_replace_its_other_copy(self) -> None:
        self.up(2)
        job = self.submit_held()
        self.await_checkpoint(job)
        os.truncate(self.folder("m0") / f"checkpoints/{job}/files/a1-d0.values", 4096)
        self.await_checkpoint(job)
        self.await_checkpoint(job)
        self.troth("down")
        copies = self.dir.glob(f"machines/*/checkpoints/{job}/files/*-d0.values")
        self.assertEqual({copy.stat().st_size for copy in copies}, {300_000})

    def test_a_file_is_copied_before_its_part_ends_but_commits_nothing(self) -> None:
        self.up(2)
        job = self.submit_held("--never-ends-its-part")
        own, copy = (self.folder(machine) / f"checkpoints/{job}/files/a1-d0.values" for machine in ("m0", "m1"))
        eventually("both have it", lambda: own.exists() and copy.exists())
        self.assertEqual(copy.read_bytes(), own.read_bytes())
        self.assertEqual(self.job(job)["checkpoints"], 0)

    def test_a_read_error_in_a_restore_does_not_cost_the_checkpoint(self) -> None:
        self.up()
        job = self.submit_held("--cannot-read-in-attempt", 2)
        self.await_checkpoint(job)
        self.troth("down")
        self.release()
        self.troth("up")
        self.assertGreater(self.wait(job)["restored_tasks"], 0)


class LifeTest(ErrandTest):
    def test_a_checkpoint_that_ends_its_attempt_is_noted_for_later_clusters(self) -> None:
        self.up(3)
        self.troth("down")
        for path in self.dir.glob("machines/*/keeper.json"):
            settings = {**json.loads(path.read_text()), "leaves_checkpoints": True}
            path.write_text(json.dumps(settings))
        self.troth("up")
        job = self.submit_held("--saves-only-in-attempt", 1)
        self.await_checkpoint(job)
        retiring = self.start("retire", "--dir", self.dir, "m2")  # which stops the attempt at its next commit
        eventually("it goes on", lambda: any(each["running_at"] for each in self.job(job)["history"][1:]))
        folder = self.folder("m0") / "checkpoints" / job
        noted = json.loads((folder / "committed").read_text())["checkpoint"]
        self.assertTrue((folder / "parts" / f"{noted['attempt']}-{noted['epoch']}-0").exists(), noted)
        self.release()
        retiring.communicate()

    def test_a_deleted_jobs_preparation_leaves_the_next_job_of_its_id_alone(self) -> None:
        self.up(4)
        (self.scratch / "mesh").write_text("mesh" * 100)
        with_mesh = ("--id", "nightly", "--input", "mesh")

        def drop() -> None:
            self.troth("cancel", "nightly")
            self.troth("delete", "nightly")

        # A machine that keeps no copy of the input reads its cached one only when it prepares.
        self.submit_held(options=with_mesh)
        self.await_checkpoint("nightly")
        busy = {self.status()["coordinator"], *(path.parts[-4] for path in self.dir.glob("machines/*/kept/*/*"))}
        slow = min({"m0", "m1", "m2", "m3"} - busy)
        drop()
        pipe = self.cached(slow, 400)
        pipe.unlink()
        os.mkfifo(pipe)
        self.submit_held(options=with_mesh)
        with open(pipe, "wb"):
            drop()
            job = self.errand("scratch", self.release_file, slow[1], options=("--id", "nightly"))
            self.await_mark()
            pipe.unlink()
            (self.folder(slow) / "cache" / pipe.name).write_text("mesh" * 100)
            folders = set(self.folder(slow).glob("work/*"))
        eventually("the old one has ended", lambda: set(self.folder(slow).glob("work/*")) != folders)
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"]), ("1", 1))
        self.assertIn("still here", self.troth("logs", job))


@unittest.skipUnless(shutil.which("strace"), "needs strace")
class SyncTest(ClusterTest):
    def test_a_checkpoint_is_synced_before_it_commits(self) -> None:
        self.up()
        self.troth("down")
        calls = self.scratch / "calls"
        tracer = ["strace", "-f", "--seccomp-bpf", "-y", "-e", "trace=fsync", "-o", calls]
        keeper = subprocess.Popen([*tracer, BIN / "troth", "keeper", "--dir", self.folder("m0")], env=self.environment)
        self.addCleanup(keeper.wait)
        self.addCleanup(self.clean_up)
        eventually("it listens", lambda: self.attempt("ready", "--dir", self.dir, "--machines", 1)[0] == 0)
        job = self.submit_held()
        eventually("a checkpoint commits", lambda: self.job(job).get("checkpoints"))
        for synced in ("files/a1-d0.values>", "files/a1-d0-e", "parts/1-", "files>", "parts>"):
            self.assertIn(f"checkpoints/{job}/{synced}", calls.read_text())


class SlowMainTest(ClusterTest):
    def test_main_may_take_over_a_minute(self) -> None:
        self.up()
        self.assertEqual(self.wait(self.submit("--main-seconds", 63))["attempts"], 1)


class LateMainTest(ClusterTest):
    def test_a_machine_whose_main_hangs_is_left_out(self) -> None:
        self.up(3)
        report = self.wait(self.submit("--hangs-in-main", "m1"))
        self.assertEqual((report["result"], report["machines"]), ("hello", 2))
