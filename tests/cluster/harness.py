"""Drives the real troth command. TROTH_BIN names the folder that has it."""

import contextlib
import json
import os
import pathlib
import re
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from typing import Any, Callable, TypeVar

BIN = pathlib.Path(os.environ["TROTH_BIN"]).resolve()
SCRIPTED_NODE = pathlib.Path(__file__).resolve().with_name("scripted_node.py")
PATIENCE_SECONDS = 90
PROTOCOL = int(re.findall(r"protocol = (\d+)", (SCRIPTED_NODE.parents[2] / "src/launch/protocol.hpp").read_text())[0])


Value = TypeVar("Value")


def eventually(what: str, check: Callable[[], Value]) -> Value:
    """A look shows nothing if a file has just gone, or if `status` lacks something, as it does in an election."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        missing: Exception | None = None
        try:
            if value := check():
                return value
        except (FileNotFoundError, LookupError, StopIteration) as error:
            missing = error
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting until {what}") from missing
        time.sleep(0.05)


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # Linux's number for that process's CPU clock


def files_with(text: str, folder: pathlib.Path) -> list[pathlib.Path]:
    found = subprocess.run(["grep", "-rlsF", text, folder], stdout=subprocess.PIPE, text=True).stdout
    return sorted(map(pathlib.Path, found.splitlines()))


def entries(out: pathlib.Path) -> list[pathlib.Path]:
    """All that is in a job's `--out`, but for the list of names that it keeps there."""
    return [entry for entry in out.glob("*") if not (entry.match(".troth-*.names") and entry.is_file())]


def decay(file: pathlib.Path) -> None:
    """Changes the last byte as a disk would, leaving the file's size and time."""
    before = file.stat()
    with file.open("r+b") as stream:
        stream.seek(-1, os.SEEK_END)
        last = stream.read()[0]
        stream.seek(-1, os.SEEK_END)
        stream.write(bytes([last ^ 1]))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


class ClusterTest(unittest.TestCase):
    def run(self, result: Any = None) -> Any:
        """Deletes the scratch folder, unless the test failed and its logs are wanted."""
        result = result or self.defaultTestResult()
        before = len(result.failures + result.errors)
        super().run(result)
        if hasattr(self, "scratch"):
            if len(result.failures + result.errors) > before or "KEEP_SCRATCH" in os.environ:
                print(f"The logs of {self.id()} are kept in {self.scratch}", flush=True)
            else:
                shutil.rmtree(self.scratch, ignore_errors=True)
        return result

    def setUp(self) -> None:
        self.scratch = pathlib.Path(tempfile.mkdtemp(prefix="troth-test-")).resolve()
        self.dir = self.scratch / "cluster"
        self.release_file = self.scratch / "release"
        (self.scratch / "tmp").mkdir()
        # Every process that the test causes inherits this, which is how leftovers are found.
        self.environment = {**os.environ, "TMPDIR": str(self.scratch / "tmp")}
        self.addCleanup(self.clean_up)

    def clean_up(self) -> None:
        for pid in self.processes():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def processes(self) -> list[int]:
        mark = f"TMPDIR={self.environment['TMPDIR']}\0".encode()
        found = []
        for entry in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if mark in (entry / "environ").read_bytes():
                    found.append(int(entry.name))
        return found

    def start(self, *arguments: object) -> "subprocess.Popen[str]":
        return subprocess.Popen(
            [BIN / "troth", *map(str, arguments)],
            env=self.environment,
            text=True,
            cwd=self.scratch,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    def attempt(self, *arguments: object) -> tuple[int, str, str]:
        process = self.start(*arguments)
        output, errors = process.communicate(timeout=2 * PATIENCE_SECONDS)
        return process.returncode, output, errors

    def succeed(self, *arguments: object) -> str:
        status, output, errors = self.attempt(*arguments)
        self.assertEqual(status, 0, errors)
        return output

    def troth(self, command: str, *arguments: object) -> str:
        return self.succeed(command, "--dir", self.dir, *arguments)

    def assert_refused(self, words: str, *arguments: object) -> None:
        status, _, errors = self.attempt(*arguments)
        self.assertNotEqual(status, 0)
        self.assertIn(words, errors)

    def up(self, machines: int = 1, *options: object) -> None:
        self.troth("up", "--machines", machines, "--workers", 1, "--nodes", 1, *options)

    def scripted(self, *arguments: object) -> list[object]:
        return ["--keeper-env", "PATH", "--", SCRIPTED_NODE, "--meet", self.scratch, *arguments]

    def submit(self, *arguments: object, options: tuple[object, ...] = ()) -> str:
        return self.troth("submit", *options, *self.scripted(*arguments)).strip()

    def submit_held(self, *arguments: object, options: tuple[object, ...] = ()) -> str:
        """Submits a job that goes on making checkpoints until release()."""
        return self.submit("--until", self.release_file, *arguments, options=options)

    def release(self) -> None:
        self.release_file.mkdir()

    def wait(self, job: str, state: str = "done") -> Any:
        status, output, errors = self.attempt("wait", "--dir", self.dir, job, "--json")
        self.assertTrue(output, errors)
        report = json.loads(output)
        self.assertEqual(report["state"], state, report)
        self.assertEqual(status == 0, state == "done")
        return report

    def status(self) -> Any:
        """A bad answer fails the test, even in a poll that would take it for "not yet"."""
        status = json.loads(self.troth("status", "--json"))
        self.assertLessEqual({"coordinator", "problem", "machines", "jobs"}, status.keys(), status)
        self.assertTrue(status["coordinator"] or status["problem"], status)
        return status

    def job(self, job: str) -> Any:
        return next((each for each in self.status()["jobs"] if each["id"] == job), {})

    def machine(self, name: str) -> Any:
        return next(each for each in self.status()["machines"] if each["name"] == name)

    def node_pid(self, machine: str, index: int = 0) -> int:
        """Waits, since a machine that stood still may have cost the job a restart."""
        return int(eventually(f"{machine} runs a node", lambda: self.machine(machine)["node_pids"][index]))

    def folder(self, machine: str) -> pathlib.Path:
        return self.dir / "machines" / machine

    def await_checkpoint(self, job: str, attempt: int = 1) -> None:
        """Waits for a checkpoint to be committed from now on, by that attempt or a later one."""
        eventually(f"attempt {attempt} runs", lambda: self.job(job).get("attempts", 0) >= attempt)
        before = eventually("there is a coordinator", lambda: [self.job(job)["checkpoints"]])[0]
        eventually("a checkpoint commits", lambda: self.job(job).get("checkpoints", 0) > before)

    def kill_machines(self, *names: str) -> None:
        def find_pids() -> list[int]:
            """A new coordinator gives 0 for a keeper that has not yet reported."""
            known = {each["name"]: each["keeper_pid"] for each in self.status()["machines"] if each["keeper_pid"]}
            return [known[name] for name in names]

        pids = eventually("their keepers are known", lambda: [find_pids()])[0]
        # A pidfd is readable only when every thread has gone, and with them the locks and sockets.
        ends = select.poll()
        for end in map(os.pidfd_open, pids):
            self.addCleanup(os.close, end)
            ends.register(end, select.POLLIN)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        eventually("the keepers are gone", lambda: len(ends.poll(0)) == len(pids))

    def reserve_port(self) -> int:
        """On loopback, until the test ends. Only a server that names it, with SO_REUSEADDR, can have it."""
        holder = socket.socket()
        self.addCleanup(holder.close)
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return int(holder.getsockname()[1])

    def first_rounds(self, job: str) -> dict[int, int]:
        """The round from which each attempt began."""
        lines = [line.replace("]", "").split() for line in self.troth("logs", job).splitlines()]
        return {int(words[4]): int(words[8]) for words in lines if words[5] == "began"}

    def submit_hlu(self, profile: str = "tiny", systems: int = 3) -> str:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        options = ("--profile", profile, "--seed", 1, "--systems", systems)
        return self.troth("submit", "--", BIN / "troth-hlu", *options).strip()

    def assert_hlu_right(self, job: str) -> Any:
        report = self.wait(job)
        check = [BIN / "troth-hlu-check", *report["command"][1:], "--json"]
        checked = json.loads(subprocess.check_output(check))
        self.assertEqual((report["result"], report["leaked_promises"]), (checked["digest"], 0))
        return report

    def assert_hlu_resumed(self, job: str) -> Any:
        report = self.assert_hlu_right(job)
        self.assertGreater(report["restored_tasks"], 0, report)
        self.assertEqual(report["history"][-1]["restored_tasks"], report["restored_tasks"])
        return report
