"""SIGTERM reaches every process of a machine, and nothing that it did to a task is saved."""

import contextlib
import ctypes
import os
import signal
import socket

from harness import BIN, ClusterTest, eventually

JOB = "exposed"


class SignalledTest(ClusterTest):
    def runs(self) -> list[str]:
        notes = self.scratch / "runs"
        return notes.read_text().splitlines() if notes.exists() else []

    def begin(self, way: str) -> None:
        self.troth("up", "--machines", 4, "--nodes", 2, "--workers", 1)
        self.troth("submit", "--id", JOB, "--", BIN.parent / "tests/exposed", way, self.scratch)
        self.node, self.thread = map(int, eventually("the task waits", self.runs)[0].split())
        self.group = os.getpgid(self.node)

    def outcome(self) -> tuple[str, bool]:
        """Returns the result after a final cut, and whether the task ran again."""
        (self.scratch / "gate").touch()
        self.troth("hold", JOB)
        self.troth("resume", JOB)
        self.troth("send", JOB, "end", self.scratch / "gate")
        return self.wait(JOB)["result"], len(self.runs()) > 1

    def serve(self) -> socket.socket:
        return socket.create_server(str(self.scratch / "server"), family=socket.AF_UNIX)

    def signal_machine(self) -> None:
        os.kill(self.machine("m1")["keeper_pid"], signal.SIGTERM)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.group, signal.SIGTERM)

    def await_death(self) -> None:
        eventually("its node dies", lambda: self.node not in self.processes())

    def test_a_task_whose_child_is_killed_runs_again(self) -> None:
        self.begin("child")
        os.killpg(self.group, signal.SIGTERM)
        self.assertEqual(self.outcome(), ("whole", True))

    def test_a_task_whose_server_stops_runs_again(self) -> None:
        with self.serve():
            self.begin("server")
            os.killpg(self.group, signal.SIGTERM)
        self.assertEqual(self.outcome(), ("whole", True))

    def test_so_does_one_whose_program_ignores_the_signal(self) -> None:
        with self.serve():
            self.begin("ignores")
            self.signal_machine()
        self.assertEqual(self.outcome(), ("whole", True))

    def test_a_task_that_sets_a_handler_itself_runs_again(self) -> None:
        self.begin("late-handler")
        self.signal_machine()
        self.await_death()
        self.assertEqual(self.outcome(), ("whole", True))

    def test_so_does_one_that_puts_the_old_handler_back(self) -> None:
        self.begin("scoped-handler")
        os.killpg(self.group, signal.SIGTERM)
        self.await_death()
        self.assertEqual(self.outcome(), ("whole", True))

    def test_a_task_that_a_waiting_thread_stops_runs_again(self) -> None:
        self.begin("sigwait")
        self.signal_machine()
        self.await_death()
        self.assertEqual(self.outcome(), ("whole", True))

    def test_a_tasks_own_child_gets_only_the_programs_handler(self) -> None:
        self.begin("own-child")
        self.assertEqual(self.outcome()[0], "whole")

    def test_a_task_whose_sleep_is_interrupted_runs_again(self) -> None:
        self.begin("sleep")
        self.assertEqual(ctypes.CDLL(None).tgkill(self.node, self.thread, signal.SIGTERM), 0)
        self.assertEqual(self.outcome(), ("whole", True))

    def test_a_task_that_the_programs_own_handler_stops_runs_again(self) -> None:
        self.begin("handler")
        os.killpg(self.group, signal.SIGTERM)
        self.await_death()
        self.assertEqual(self.outcome(), ("whole", True))

    def test_a_task_that_cannot_have_noticed_keeps_its_work(self) -> None:
        self.begin("poll")
        os.killpg(self.group, signal.SIGTERM)
        self.assertEqual(self.outcome(), ("whole", False))
