"""`run --hosts`, when a session, a keeper or the launcher's network is lost."""

import contextlib
import glob
import json
import os
import pathlib
import select
import signal
import socket
import subprocess
import threading
import time
from typing import Any

from harness import PATIENCE_SECONDS, eventually
from ssh_lab import ADDRESSES, SshLab


class Relay:
    """Carries one TCP connection. Once the caller is lost, the server learns of it only by sending."""

    def __init__(self, server: tuple[str, int]) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.is_open = threading.Event()
        self.is_open.set()
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.carry, args=[server], daemon=True).start()

    def carry(self, address: tuple[str, int]) -> None:
        with self.listener, self.listener.accept()[0] as caller, socket.create_connection(address) as server:
            with contextlib.suppress(OSError):
                while True:
                    source = select.select([caller, server], [], [])[0][0]
                    self.is_open.wait()
                    if not (data := source.recv(65536)):
                        break
                    (server if source is caller else caller).sendall(data)
            caller.close()
            server.recv(1)


class LossTest(SshLab):
    def find(self, pattern: str) -> list[str]:
        """Unlike Path.glob(), it passes over folders that go as it looks."""
        return glob.glob(pattern, root_dir=self.scratch, recursive=True)

    def start_held(self, *options: object) -> "subprocess.Popen[str]":
        self.hosts.write_text("alpha slots=1\nbeta slots=1\n")
        command = self.start("run", *self.options, *options, "--json", *self.scripted("--until", self.release_file))
        eventually("the job saves", lambda: self.find("**/checkpoints/*/parts/*"))
        return command

    def kill_ssh(self, host: str) -> None:
        for pid in self.processes():
            with contextlib.suppress(OSError):
                words = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if words[0] == "ssh" and host in words:
                    return os.kill(pid, signal.SIGKILL)
        self.fail(f"no ssh for {host}")

    def finish(self, command: "subprocess.Popen[str]") -> Any:
        self.release()
        output, errors = command.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(command.returncode, 0, errors)
        report = json.loads(output)
        self.assertEqual(report["result"], "hello")
        self.assert_nothing_runs()
        return report

    def lose(self, host: str) -> None:
        command = self.start_held()
        before = set(self.find("tmp/*/machines/this/keeper.json"))
        self.kill_ssh(host)
        eventually("its folder goes", lambda: len(before & set(self.find("tmp/*/machines/this/keeper.json"))) == 1)
        self.assertEqual({copy["machine"] for copy in self.finish(command)["result_copies"]}, {"alpha", "beta"})

    def test_the_job_outlives_the_first_session_of_two(self) -> None:
        self.lose("alpha")

    def test_the_job_outlives_the_second_session_of_two(self) -> None:
        self.lose("beta")

    def test_no_job_is_done_on_the_last_host(self) -> None:
        command = self.start_held()
        nowhere = f"Host beta\n HostName 127.0.0.1\n Port {self.reserve_port()}\n"
        self.config.write_text(nowhere + self.config.read_text())
        self.kill_ssh("beta")
        eventually("its folder goes", lambda: len(self.find("tmp/*/machines/this/keeper.json")) == 1)
        self.release()
        output, errors = command.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual((command.returncode, output), (1, ""))
        self.assertIn("cannot end without beta", errors)
        self.assert_nothing_runs()

    def test_a_killed_keeper_starts_again(self) -> None:
        command = self.start_held()
        self.dir = next(self.scratch.glob("tmp/*/machines/this"))
        self.kill_machines("alpha")
        self.assertEqual({copy["machine"] for copy in self.finish(command)["result_copies"]}, {"alpha", "beta"})

    def test_a_named_folder_keeps_its_hosts_and_its_job(self) -> None:
        command = self.start_held("--dir", self.dir)
        self.kill_ssh("beta")
        errors = command.communicate(timeout=PATIENCE_SECONDS)[1]
        self.assertEqual(command.returncode, 1)
        self.assertIn("cannot go on without beta", errors)
        self.assert_nothing_runs()
        self.release()
        self.troth("up")
        (job,) = self.status()["jobs"]
        self.assertEqual({copy["machine"] for copy in self.wait(job["id"])["result_copies"]}, {"alpha", "beta"})

    def relay_sessions(self) -> dict[str, Relay]:
        relays = {name: Relay((ADDRESSES[name], self.port)) for name in ("alpha", "beta")}
        routes = (f"Host {name}\n HostName 127.0.0.1\n Port {relay.port}\n" for name, relay in relays.items())
        self.config.write_text("".join(routes) + self.config.read_text())
        return relays

    def test_hosts_that_are_cut_off_for_a_while_are_not_given_up(self) -> None:
        """It lasts longer than ssh waits by default, and than a command waits for a silent cluster."""
        relays = self.relay_sessions()
        command = self.start_held()
        keepers = [pid for pid in self.processes() if self.is_keeper(pid)]
        self.assertEqual(len(keepers), 2)
        for relay in relays.values():
            relay.is_open.clear()
        for pid in keepers:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(90)
        for pid in keepers:
            os.kill(pid, signal.SIGCONT)
        for relay in relays.values():
            relay.is_open.set()
        report = self.finish(command)
        self.assertEqual({copy["machine"] for copy in report["result_copies"]}, {"alpha", "beta"})

    def is_keeper(self, pid: int) -> bool:
        with contextlib.suppress(OSError):
            return pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2] == ["keeper"]
        return False

    def test_hosts_stop_when_the_launcher_has_gone_without_a_word(self) -> None:
        relays = self.relay_sessions()
        command = self.start_held()
        command.send_signal(signal.SIGSTOP)  # or it would hang up
        for name in relays:
            self.kill_ssh(name)
        command.kill()
        command.communicate()
        self.assert_nothing_runs()
        self.assertEqual(list((self.scratch / "tmp").iterdir()), [])
