"""G9: messages and emitted files, through the command and in a direct run."""

import fcntl
import json
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import time

from harness import BIN, PATIENCE_SECONDS, ClusterTest, decay, entries, eventually
from lives.test_set_aside import SetAsideCase

PEN_PAL = BIN.parent / "tests/pen_pal"


def message(turn: int) -> bytes:
    return f"turn {turn}\n".encode() * (1 + turn % 3 * 20000)


class MailCase(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.out = self.scratch / "out"
        self.turns = 0

    def pen_pal(self, *words: object) -> str:
        return self.troth("submit", "--", PEN_PAL, *words).strip()

    def file(self, contents: bytes) -> pathlib.Path:
        (self.scratch / "message").write_bytes(contents)
        return self.scratch / "message"

    def send(self, job: str, name: str, contents: bytes) -> None:
        self.troth("send", job, name, self.file(contents))

    def send_next(self, job: str) -> None:
        self.send(job, f"in-{self.turns}", message(self.turns))
        self.turns += 1

    def talk(self, job: str, turns: int = 3) -> None:
        for _ in range(turns):
            self.send_next(job)
        eventually("each is answered", lambda: self.job(job).get("emitted_files") == self.turns)

    def written(self) -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in entries(self.out)}

    def echoes(self) -> dict[str, bytes]:
        return {f"out-{turn}": message(turn) for turn in range(self.turns)}

    def assert_echoed(self, job: str) -> None:
        self.send(job, f"in-{self.turns}", b"")
        self.assertEqual(self.troth("result", job, "--follow", "--out", self.out), f"{self.turns}\n")
        self.assertEqual(self.written(), self.echoes())
        report = self.wait(job)
        self.assertEqual((report["messages"], report["leaked_promises"]), (self.turns + 1, 0))

    def copies(self) -> dict[str, list[pathlib.Path]]:
        """Of each message and emitted file."""
        found: dict[str, list[pathlib.Path]] = {}
        for file in self.dir.glob("machines/*/kept/*/*"):
            try:
                with file.open("rb") as stream:
                    line = stream.readline(1000)
            except FileNotFoundError:
                continue
            if line.startswith(b'{"annex"'):
                found.setdefault(json.loads(line)["name"], []).append(file)
        return found

    def await_safety(self, job: str) -> None:
        def is_safe() -> bool:
            doubled = all(len(files) >= 2 for files in self.copies().values())
            return doubled and self.job(job).get("mail_is_safe") and not self.status()["catalog"]["healing"]

        eventually("every letter has two copies", is_safe)


class DirectTest(MailCase):
    def direct(self, *words: object, **variables: object) -> "subprocess.Popen[str]":
        settings = {"TROTH_OUT": self.out, "TROTH_WORKERS": 2, **variables}
        environment = self.environment | {name: str(value) for name, value in settings.items()}
        return subprocess.Popen([PEN_PAL, *map(str, words)], env=environment, cwd=self.scratch, text=True,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def assert_fails(self, error: str, *words: object, **variables: object) -> None:
        run = self.direct(*words, **variables)
        self.assertIn(error, run.communicate(timeout=PATIENCE_SECONDS)[1])
        self.assertEqual(run.returncode, 1)
        self.assertEqual(list(self.out.glob(".*")), [])

    def test_each_message_is_answered_before_the_next_comes(self) -> None:
        run = self.direct("echo", TROTH_MESSAGES=self.scratch)
        for self.turns in range(1, 5):
            self.file(message(self.turns - 1)).rename(self.scratch / f"in-{self.turns - 1}")
            eventually("it is answered", (self.out / f"out-{self.turns - 1}").exists)
        (self.scratch / "in-4").touch()
        self.assertEqual(run.communicate(timeout=PATIENCE_SECONDS), ("4\n", ""))
        self.assertEqual(self.written(), self.echoes())

    def test_a_string_is_emitted_although_the_only_worker_always_has_a_next_task(self) -> None:
        run = self.direct("busy", self.out / "out-0", TROTH_WORKERS=1)
        self.addCleanup(run.kill)
        self.assertEqual(run.communicate(timeout=PATIENCE_SECONDS), ("1\n", ""))

    def test_a_message_that_nobody_reads_is_not_waited_for(self) -> None:
        for index in range(3):
            (self.scratch / f"in-{index}").write_bytes(b"ab")
        run = self.direct("gather", 30, TROTH_MESSAGES=self.scratch)
        self.assertEqual(run.communicate(timeout=PATIENCE_SECONDS), ("60\n", ""))

    def test_a_message_that_comes_after_it_was_dropped_leaves_no_file(self) -> None:
        run = self.direct("gather", 1, TROTH_MESSAGES=self.scratch)
        self.assertRaises(subprocess.TimeoutExpired, run.wait, 0.5)
        for name in ("never read", "in-0"):
            (self.scratch / name).touch()
        self.assertEqual(run.communicate(timeout=PATIENCE_SECONDS), ("0\n", ""))
        self.assertEqual(list(self.out.glob(".*")), [])

    def test_misuse_is_named(self) -> None:
        self.assert_fails("name the folder of its messages with TROTH_MESSAGES", "echo")
        (self.scratch / "terms").write_bytes(bytes(12))
        self.assert_fails("'terms' has 12 bytes, which are no whole number", "sum", TROTH_MESSAGES=self.scratch)
        self.assert_fails("a droppable task, or a memo's, cannot emit", "maybe", TROTH_MESSAGES=self.scratch)
        self.assert_fails("'../up' needs a plain name", "write", "../up", "text")
        self.assert_fails("over the limit of 255 bytes", "write", "n" * 256, "text")
        self.assert_fails("'twice' has other bytes already", "write", "twice", "one", "twice", "two")
        self.assert_fails("'result' has the name of an emitted file", "write", "result", "text")

    def test_a_file_that_cannot_be_made_fails_the_job_after_the_others(self) -> None:
        self.assert_fails("'out-1' could not be made: resonance", "lapse", 3)
        self.assertEqual(self.written(), {"out-0": b"out-0", "out-2": b"out-2"})

    def test_an_input_is_not_replaced(self) -> None:
        self.out.mkdir()
        (self.out / "mesh").write_text("precious")
        self.assert_fails("is an input of the job and was not replaced", "write", "mesh", "out/mesh")
        self.assertEqual(self.written(), {"mesh": b"precious", "mesh.result": b"out/mesh"})


class CommandsTest(MailCase):
    def test_a_message_has_one_value_until_its_job_is_deleted(self) -> None:
        self.up(1, "--transport", "tcp")
        first, job = self.pen_pal("echo"), self.pen_pal("sum")
        terms = struct.pack("<2d", 3, 4)
        self.send(job, "terms", terms)
        self.assertEqual(self.job(job)["state"], "queued")
        eventually("it says so", lambda: "'in-0', which has not been sent" in self.job(first)["note"])
        self.assertIn("troth::receive", self.troth("why", first))
        self.await_checkpoint(first)
        self.talk(first)
        self.troth("cancel", first)
        self.assertEqual(self.wait(job)["result"], "7")
        self.send(job, "terms", terms)
        send = ("send", "--dir", self.dir, job)
        self.assert_refused("sent already, with other bytes", *send, "terms", self.file(b"other"))
        self.assert_refused("has ended", *send, "late", self.file(b"other"))
        self.assert_refused("needs a plain name", *send, "a/b", self.file(b""))
        os.truncate(self.file(b""), (1 << 30) + 1)
        self.assert_refused("over the limit of 1 GiB", *send, "large", self.scratch / "message")

        self.assert_refused("its state is cancelled", "result", "--dir", self.dir, first, "--out", self.out)
        self.assertEqual(self.written(), self.echoes())
        self.assertEqual({len(files) for files in self.copies().values()}, {2})
        self.troth("delete", first)
        eventually("only the other's is left", lambda: list(self.copies()) == ["terms"])
        self.troth("delete", job)
        eventually("the catalog has none", lambda: b"mail/" not in (self.folder("m0") / "catalog/records").read_bytes())

    def test_a_job_that_ends_while_its_first_files_are_written_gives_the_rest_too(self) -> None:
        self.up()
        job = self.pen_pal("echo")
        self.talk(job, 1)
        # The command stands still once it has a file to announce.
        drain, full = os.pipe()
        os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
        fetch = subprocess.Popen([BIN / "troth", "result", "--dir", self.dir, job, "--out", self.out],
                                 env=self.environment, stdout=subprocess.DEVNULL, stderr=full)
        os.close(full)
        eventually("the first is written", (self.out / "out-0").exists)
        self.talk(job, 2)
        self.send(job, "in-3", b"")
        self.wait(job)
        with open(drain) as errors:
            said = errors.read().lstrip("\0")
        self.assertEqual(fetch.wait(), 0, said)
        self.assertTrue(self.written() == self.echoes(), said)

    def test_files_past_a_limit_or_with_two_values_are_errors(self) -> None:
        self.up(1, "--memory", "3G")
        twice = self.wait(self.pen_pal("write", "twice", "one", "twice", "two"), "failed")
        self.assertIn("'twice' has other bytes already", twice["error"])
        self.assertEqual(self.wait(self.pen_pal("write", "twice", "one", "twice", "one"))["emitted_files"], 1)
        self.assertIn("over the limit of 1 GiB", self.wait(self.pen_pal("flood", 1, (1 << 30) + 1), "failed")["error"])
        (self.scratch / "mesh").write_text("precious")
        job = self.pen_pal("write", "mesh", "text")
        self.assert_refused("was not replaced", "result", "--dir", self.dir, job, "--follow")
        self.assertEqual((self.scratch / "mesh").read_text(), "precious")

    def test_many_at_once_and_more_than_the_budget(self) -> None:
        self.up(2, "--memory", "48M")
        for count, size in ((1100, 10), (60, 2 << 20)):
            job = self.troth("submit", "--out", self.out, "--", PEN_PAL, "flood", count, size).strip()
            for command in (["wait"], ["result", "--out", self.out]):
                self.troth(*command, job)
                self.assertTrue(self.written() == {f"out-{each}": bytes([each % 256]) * size for each in range(count)})
                shutil.rmtree(self.out)
        job = self.pen_pal("gather", 1500)
        for index in range(3):
            self.send(job, f"in-{index}", b"ab")
        self.assertEqual(self.wait(job)["result"], "3000")


class DeliveryTest(MailCase, SetAsideCase):
    def test_no_file_takes_the_place_of_another_and_each_clash_is_named(self) -> None:
        def assert_both_kept(*command: object) -> None:
            status, _, errors = self.attempt(*command)
            self.assertEqual(status, 1, errors)
            self.assertIn("'result' has the name of an emitted file", errors)
            self.assertIn("mesh is an input of the job", errors)
            self.assertEqual(self.written(), {"mesh": b"precious", "mesh.result": b"out/mesh",
                                              "result": b"", "result.result": b"text"})
            for name in self.written().keys() - {"mesh"}:
                (self.out / name).unlink()

        self.out.mkdir()
        (self.out / "mesh").write_text("precious")
        program = ("--out", self.out, "--", PEN_PAL, "write", "result", "text", "mesh", "out/mesh")
        assert_both_kept("run", "--workers", 1, *program)
        self.up()
        job = self.troth("submit", *program).strip()
        assert_both_kept("wait", "--dir", self.dir, job)
        assert_both_kept("result", "--dir", self.dir, job, "--out", self.out)
        self.troth("down")
        assert_both_kept("result", "--dir", self.dir, job, "--out", self.out)

    def test_stopped_folders_know_how_many_files_a_done_job_has(self) -> None:
        self.up(2)
        earlier = self.pen_pal("echo")  # whose last attempt emits nothing
        self.talk(earlier, 2)
        self.troth("hold", earlier)
        self.send(earlier, "in-2", b"")
        self.troth("resume", earlier)
        self.release()
        jobs = [earlier, self.pen_pal("flood", 2, 10), self.pen_pal("sweep", 2, 99, self.release_file)]
        for job in jobs:
            self.wait(job)
        self.troth("down")
        for job in jobs:
            self.troth("result", job, "--out", self.out)
            self.assertEqual(self.written().keys(), {"out-0", "out-1"})
            shutil.rmtree(self.out)
        for left, lose in ((1, lambda file: os.truncate(file, file.stat().st_size + 1)), (0, os.unlink)):
            for file in self.copies()[f"out-{left}"]:
                lose(file)
            for job in jobs:
                self.assert_refused(f"have {left} of job {job}'s 2 emitted files", "result", "--dir", self.dir, job)

    def test_a_result_that_is_set_aside_comes_with_its_emitted_files(self) -> None:
        self.up()
        self.back_up("m0/catalog")
        self.troth("up")
        job = self.pen_pal("write", "answer", "text")
        name = f"{job}@{self.wait(job)['life']}"
        self.restore("m0/catalog")
        self.troth("up")
        self.await_set_aside(name)
        self.troth("result", name, "--out", self.out)
        self.assertEqual(self.written(), {"answer": b"text", "result": b""})
        shutil.rmtree(self.out)
        self.troth("down")
        self.troth("result", name, "--out", self.out)
        self.assertEqual(self.written(), {"answer": b"text", "result": b""})


class RunTest(MailCase):
    def find_run(self) -> str:
        """Turns to the cluster of the one `troth run`, and returns its job."""
        receipt = eventually("it is submitted", lambda: list(self.scratch.glob("tmp/*/receipts/*.life")))[0]
        self.dir = receipt.parents[1]
        return receipt.stem

    def test_files_are_written_as_they_come_and_outlive_a_failure(self) -> None:
        run = self.start("run", "--machines", 2, "--workers", 1, "--nodes", 1, "--out", self.out, "--", PEN_PAL,
                         "sweep", 5, 1, self.release_file)
        eventually("the first are written", lambda: len(list(self.out.glob("out-*"))) == 3)
        self.release()
        errors = run.communicate(timeout=PATIENCE_SECONDS)[1]
        self.assertEqual((run.returncode, errors.count("wrote ")), (1, 4), errors)
        self.assertIn("resonance", errors)
        self.assertEqual(self.written(), {f"out-{index}": struct.pack("<Q", index) * index for index in (0, 2, 3, 4)})

    def test_files_that_cannot_be_written_stay_in_the_run_s_folder(self) -> None:
        (self.out / "blocked/inside").mkdir(parents=True)
        status, output, errors = self.attempt("run", "--json", "--workers", 1, "--out", self.out, "--", PEN_PAL,
                                              "write", "blocked", "text")
        self.assertEqual(status, 1)
        self.assertIn("not every emitted file is written", errors)
        self.attempt("result", "--dir", self.scratch / "tmp", json.loads(output)["id"], "--out", "again")
        self.assertEqual((self.scratch / "again/blocked").read_text(), "text")

    def test_a_resumed_run_writes_the_files_that_a_killed_one_had_not(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        command = ("run", "--workers", 1, "--nodes", 1, "--out", self.out, "--checkpoint-dir",
                   self.scratch / "lasting", "--resume", "talk", "--continue", "--", PEN_PAL, "echo")
        (self.out / "out-0/blocked").mkdir(parents=True)
        run = self.start(*command)
        job = self.find_run()
        self.talk(job, 2)
        for _ in range(3):
            self.await_checkpoint(job)
        run.kill()
        run.communicate()
        eventually("nothing of it is left", lambda: not self.processes())
        shutil.rmtree(self.dir)
        shutil.rmtree(self.out / "out-0")
        (self.out / "out-1").write_text("of an earlier study")

        run = self.start(*command)
        job = self.find_run()
        self.start("send", "--dir", self.dir, job, "in-2", self.file(b""))
        output, errors = run.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual((run.returncode, output), (0, "2\n"), errors)
        self.assertTrue(self.written() == self.echoes(), errors)
        self.assertEqual(list((self.scratch / "lasting").iterdir()), [])

    def test_a_resumed_run_goes_on_with_the_next_message(self) -> None:
        for is_last in (False, True):
            run = self.start("run", "--workers", 1, "--nodes", 1, "--out", self.out, "--checkpoint-dir",
                             self.scratch / "lasting", "--resume", "talk", "--continue", "--", PEN_PAL, "echo")
            job = self.find_run()
            self.send_next(job)
            eventually("it is answered", (self.out / f"out-{self.turns - 1}").exists)
            self.start("send", "--dir", self.dir, job, "in-2", self.file(b"")) if is_last else run.terminate()
            output, errors = run.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(output, "2\n", errors)
        self.assertEqual(self.written(), self.echoes())


class LossesTest(MailCase):
    def test_a_talk_outlives_each_machine_and_its_disk(self) -> None:
        self.up(3)
        job = self.pen_pal("echo")
        follower = self.start("result", "--dir", self.dir, job, "--follow", "--out", "followed")
        coordinator = self.status()["coordinator"]
        for name in sorted((each["name"] for each in self.status()["machines"]), key=lambda each: each != coordinator):
            self.talk(job)
            self.await_safety(job)
            self.send_next(job)
            self.kill_machines(name)
            for part in ("kept", "cache", "checkpoints"):
                shutil.rmtree(self.folder(name) / part, ignore_errors=True)
            self.send_next(job)
            self.up(3)
        self.assert_echoed(job)
        errors = follower.communicate(timeout=PATIENCE_SECONDS)[1]
        self.assertEqual((follower.returncode, errors.count("wrote ")), (0, self.turns), errors)

    def test_a_job_whose_node_hangs_before_it_sees_a_message_is_not_left_idle(self) -> None:
        self.up(1)
        job = self.pen_pal("echo")
        self.talk(job, 1)
        eventually("it is idle", lambda: self.job(job)["idle"])
        machine = self.machine("m0")
        os.kill(machine["node_pids"][0], signal.SIGSTOP)
        self.send_next(job)
        self.pen_pal("echo")  # which keeps the machine, if it gets it
        # The node's last word then stands for longer, as it does in a large cluster.
        os.kill(machine["keeper_pid"], signal.SIGSTOP)
        time.sleep(2)
        os.kill(machine["keeper_pid"], signal.SIGCONT)
        self.talk(job, 0)
        self.assert_echoed(job)

    def test_a_talk_outlives_a_hold_a_stop_decay_and_a_retirement(self) -> None:
        self.up(3)
        job = self.pen_pal("echo")
        self.talk(job)
        self.troth("hold", job)
        self.send_next(job)
        self.troth("down")
        for files in self.copies().values():
            decay(files[0])
        self.assert_refused("only a running cluster knows", "result", "--dir", self.dir, job, "--out", self.out)
        self.assertEqual(self.written(), {f"out-{turn}": message(turn) for turn in range(3)})
        shutil.rmtree(self.out)
        self.up(3)
        self.troth("resume", job)
        self.talk(job)
        for _ in range(2):
            leaver = self.status()["machines"][0]["name"]
            self.troth("retire", leaver)
            shutil.rmtree(self.folder(leaver) / "kept")
        self.talk(job)
        self.assert_echoed(job)

    def test_a_job_that_has_emitted_keeps_to_machines_that_compute_alike(self) -> None:
        self.environment["TZ"] = "UTC0"
        self.up()
        job = self.troth("submit", "--no-checkpoints", "--keeper-env", "TZ", "--", PEN_PAL, "echo").strip()
        self.talk(job, 1)
        self.troth("down")
        self.environment["TZ"] = "JST-9"
        self.up()
        self.assertIn("its nodes have time_zone=", self.wait(job, "failed")["error"])

    def test_a_message_whose_every_copy_is_gone_is_named(self) -> None:
        self.up()
        first, job = self.pen_pal("echo"), self.pen_pal("sum")
        self.send(job, "terms", bytes(8))
        self.troth("down")
        for file in self.copies()["terms"]:
            file.unlink()
        self.up()
        self.troth("cancel", first)
        self.assertIn("every copy of the message 'terms' is gone", self.wait(job, "failed")["error"])


class GroupsTest(MailCase):
    def test_a_sweep_keeps_its_files_through_the_loss_of_the_coordinator(self) -> None:
        self.up(4)
        job = self.pen_pal("sweep", 12, 99, self.release_file)
        eventually("groups have emitted", lambda: self.job(job).get("emitted_files", 0) > 0)
        self.await_safety(job)
        self.kill_machines(self.status()["coordinator"])
        self.release()
        self.troth("result", job, "--follow", "--out", self.out)
        self.assertEqual(self.written(), {f"out-{index}": struct.pack("<Q", index) * index for index in range(12)})
        self.assertFalse(self.wait(job)["groups"]["given_up"])

    def test_a_file_that_a_group_cannot_make_fails_the_job_after_the_others(self) -> None:
        self.up(2)
        job = self.pen_pal("lapse", 6)
        self.assertIn("'out-1' could not be made: resonance", self.wait(job, "failed")["error"])
        self.assertEqual(self.job(job)["emitted_files"], 5)

    def test_groups_that_wait_for_messages_do_not_starve_the_others(self) -> None:
        self.up(2)
        job = self.pen_pal("chorus", 6)
        for count, index in enumerate(reversed(range(6)), 1):
            self.send(job, f"in-{index}", message(index))
            eventually("it is answered", lambda: self.job(job)["emitted_files"] == count)
        self.assertEqual(self.wait(job)["result"], "6")
