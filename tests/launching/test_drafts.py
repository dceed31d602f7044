"""What commands leave in the folders that they write to."""

import os
import pathlib
import signal
import subprocess
import time

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually

GUEST = BIN.parent / "tests/guest"


class DraftTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.up()
        self.out = self.scratch / "out"
        self.out.mkdir()

    def start_with_signals(self, *arguments: object, **options: object) -> "subprocess.Popen[bytes]":
        command = ["env", "--default-signal", BIN / "troth", *arguments]
        return subprocess.Popen(command, env=self.environment, stdout=subprocess.DEVNULL, **options)

    def drafts(self, folder: pathlib.Path) -> list[str]:
        return [name for name in os.listdir(folder) if name.startswith(".draft-")]

    def interrupt(self, command: "subprocess.Popen[bytes]", number: int, folder: pathlib.Path) -> None:
        command.send_signal(number)
        command.send_signal(signal.SIGCONT)
        command.wait(PATIENCE_SECONDS)
        self.assertEqual(self.drafts(folder), [])

    def stop_among_drafts(self, *arguments: object) -> "subprocess.Popen[bytes]":
        """Starts the command until it is caught with drafts in the folder."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            command = self.start_with_signals(*arguments, stderr=subprocess.DEVNULL)
            while command.poll() is None and not self.drafts(self.out):
                pass
            command.send_signal(signal.SIGSTOP)
            if command.returncode is None:
                os.waitid(os.P_PID, command.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if self.drafts(self.out):
                return command
            command.send_signal(signal.SIGCONT)
            self.assertEqual(command.wait(), 0)
        self.fail("it was never seen with a draft")

    def test_an_interrupted_result_leaves_no_drafts(self) -> None:
        job = self.troth("submit", "--", GUEST, "files", *map(str, range(2000))).strip()
        self.wait(job)
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            command = self.stop_among_drafts("result", "--dir", self.dir, job, "--out", self.out)
            self.interrupt(command, number, self.out)
            self.troth("down")  # the later rounds read the stored copy

    def test_a_killed_commands_drafts_go_at_the_next_and_a_live_ones_stay(self) -> None:
        job = self.troth("submit", "--", GUEST, "files", *map(str, range(2000))).strip()
        self.wait(job)
        fetch = ("result", "--dir", self.dir, job, "--out", self.out)
        command = self.stop_among_drafts(*fetch)
        drafts = set(self.drafts(self.out))
        self.succeed(*fetch)
        self.assertEqual(set(self.drafts(self.out)), drafts)
        command.kill()
        command.wait()
        self.succeed(*fetch)
        self.assertEqual(self.drafts(self.out), [])

    def test_an_interrupted_trace_leaves_no_drafts(self) -> None:
        job = self.troth("submit", "--trace", "--", BIN / "fib", 22).strip()
        self.wait(job)
        command = self.stop_among_drafts("trace", "--dir", self.dir, job, "--out", self.out / "t")
        self.interrupt(command, signal.SIGINT, self.out)

    def test_an_interrupted_submit_leaves_no_copy_of_its_input(self) -> None:
        arguments = ("submit", "--dir", self.dir, "--stdin", *self.scripted())
        with self.start_with_signals(*arguments, stdin=subprocess.PIPE) as command:
            eventually("it copies its input", lambda: self.drafts(self.scratch / "tmp"))
            self.interrupt(command, signal.SIGINT, self.scratch / "tmp")
