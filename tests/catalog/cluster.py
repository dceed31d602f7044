"""Real catalog services, each in its own process, and the faults that tests do to them."""

import enum
import itertools
import json
import os
import queue
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from later_etcd import applied_index, logged_indexes

Message = dict[str, Any]
PATIENCE_SECONDS = 60
# Addresses of this process's own, so that no other takes a machine's port while that is down.
SUBNET = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"


class Status(enum.IntEnum):
    OK = 0
    CONFLICT = 1
    UNAVAILABLE = 2
    UNKNOWN = 3


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting until {what}")
        time.sleep(0.02)


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def await_in_log(machine: "Machine", key: str) -> None:
    """A write is confirmed once a quorum has it. Another member may not even have made its log by then."""
    logs = "etcd-*/member/wal/*.wal"
    wait_until(lambda: any(key.encode() in log.read_bytes() for log in machine.dir.glob(logs)), "its log has it")


class Process:
    """One run of a machine. Any thread may ask; a request to a dead process has an unknown outcome."""

    def __init__(self, options: Message) -> None:
        self.child = subprocess.Popen(
            [os.environ["CATALOG_MACHINE"], json.dumps(options)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        assert self.child.stdin and self.child.stdout
        self.requests, self.answers = self.child.stdin, self.child.stdout
        self.contact = self.answers.readline().strip()
        self.ids = itertools.count()
        self.waiting: dict[int, queue.Queue[Message]] = {}
        self.lock = threading.Lock()
        self.ended = False
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        with self.answers:
            for line in self.answers:
                if line.endswith("\n"):
                    answer = json.loads(line)
                    self.waiting.pop(answer["id"]).put(answer)
        with self.lock:
            self.ended = True
            for box in self.waiting.values():
                box.put({"status": Status.UNKNOWN})

    def ask(self, request: Message) -> Message:
        box: queue.Queue[Message] = queue.Queue()
        with self.lock:
            if self.ended:
                return {"status": Status.UNAVAILABLE}
            number = next(self.ids)
            self.waiting[number] = box
            try:
                os.write(self.requests.fileno(), (json.dumps({**request, "id": number}) + "\n").encode())
            except (BrokenPipeError, ValueError):
                return {"status": Status.UNAVAILABLE}
        return box.get()

    def end(self) -> None:
        with self.lock:
            self.requests.close()
        self.child.wait()


class Machine:
    def __init__(self, root: Path, index: int) -> None:
        self.name = f"m{index}"
        self.dir = root / self.name
        self.options = {
            "name": self.name,
            "dir": str(self.dir),
            "credentials": str(root / "credentials"),
            "address": f"{SUBNET}.{index + 1}",
        }
        self.process: Process
        self.up = False

    def start(self, start: str = "join", expected: int = 1, etcd: str = "etcd") -> None:
        self.process = Process({**self.options, "start": start, "expected": expected, "etcd": etcd})
        self.up = True

    def join(self, other: "Machine", etcd: str = "etcd") -> None:
        self.start(etcd=etcd)
        self.process.ask({"verb": "introduce", "contact": other.process.contact})

    def etcd_pids(self) -> list[int]:
        found = subprocess.run(["pgrep", "--parent", str(self.process.child.pid)], stdout=subprocess.PIPE)
        assert found.returncode in (0, 1)  # 1 is for none
        return [int(pid) for pid in found.stdout.split()]

    def send(self, number: signal.Signals) -> None:
        """Signals the whole machine: the service and its etcd."""
        os.killpg(self.process.child.pid, number)

    def kill(self) -> None:
        if self.up:
            self.up = False
            self.send(signal.SIGKILL)
            self.process.end()

    def back_up_disk(self) -> None:
        """Keeps the disk as a crash now would leave it."""
        self.send(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        subprocess.run(["cp", "-a", "--sparse=always", self.dir, f"{self.dir}.old"], check=True)
        self.send(signal.SIGCONT)

    def wipe_disk(self) -> None:
        shutil.rmtree(self.dir)

    def restore_old_disk(self) -> None:
        self.wipe_disk()
        Path(f"{self.dir}.old").rename(self.dir)

    def health(self) -> Message:
        return self.process.ask({"verb": "health"})

    def list(self, prefix: str, seconds: float = PATIENCE_SECONDS) -> Message:
        return self.process.ask({"verb": "list", "prefix": prefix, "timeout_ms": int(seconds * 1000)})

    def commit(self, versions: dict[str, int], values: Mapping[str, str | None], seconds: float) -> Message:
        """A value of None erases its key."""
        return self.process.ask(
            {
                "verb": "commit",
                "conditions": [{"key": key, "version": version} for key, version in versions.items()],
                "writes": [{"key": key} | ({} if value is None else {"value": value}) for key, value in values.items()],
                "timeout_ms": int(seconds * 1000),
            }
        )

    def put(self, key: str, value: str = "") -> None:
        wait_until(lambda: self.commit({}, {key: value}, 5)["status"] == Status.OK, f"{key} is written")

    def keys(self, prefix: str = "job") -> set[str]:
        listing = self.list(prefix)
        assert listing["status"] == Status.OK, self.health()
        return {record["key"] for record in listing["records"]}


class ClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="troth-test-")))
        self.machines: list[Machine] = []
        self.addCleanup(self.kill_all)

    def kill_all(self) -> None:
        """As nearly at once as can be, so that none reacts to the loss of another."""
        for machine in self.machines:
            if machine.up:
                machine.send(signal.SIGSTOP)
        for machine in self.machines:
            machine.kill()

    def add_machine(self, etcd: str = "etcd") -> Machine:
        machine = Machine(self.root, len(self.machines))
        machine.join(next(other for other in self.machines if other.up), etcd)
        self.machines.append(machine)
        return machine

    def start_cluster(self, count: int, etcd: str = "etcd") -> list[Machine]:
        self.machines = [Machine(self.root, 0)]
        self.machines[0].start("create", count, etcd)
        for _ in range(count - 1):
            self.add_machine(etcd)
        self.machines[0].put("job 0")
        health = self.machines[0].health()
        for machine in self.machines:
            if health["backend"] == "etcd" and machine.name in health["holders"]:
                await_in_log(machine, "job 0")
        return list(self.machines)

    def replace_a_holder(self) -> tuple[list[Machine], Machine]:
        """Returns three holders, which have been backed up, and the machine that then took the last one's place."""
        first = self.start_cluster(3)
        self.wait_for_holders("etcd", first)
        late = self.add_machine()
        for machine in first:
            machine.back_up_disk()
        first[2].kill()
        self.wait_for_holders("etcd", [*first[:2], late])
        return first, late

    def wait_for_holders(self, backend: str, holders: list[Machine]) -> None:
        expected = (backend, sorted(machine.name for machine in holders), "")

        def settled(machine: Machine) -> bool:
            health = machine.health()
            return (health["backend"], sorted(health["holders"]), health["problem"]) == expected

        wait_until(lambda: all(map(settled, holders)), f"the catalog is {expected}")

    def await_in_databases(self, text: str) -> None:
        """The text is in the file before its transaction is committed there, for as long as a sync takes.

        A write that was sent twice is logged twice, and the database does not note the one that changes nothing.
        """
        for machine in self.machines:
            await_in_log(machine, text)
            (folder,) = machine.dir.glob("etcd-*")
            wait_until(lambda: text.encode() in (folder / "member/snap/db").read_bytes(), "it is written")
            wait_until(
                lambda: 0 < min(logged_indexes(folder, text.encode()), default=0) <= applied_index(folder),
                "it is stored",
            )

    def assert_stalled(self, machine: Machine, reason: str) -> None:
        wait_until(lambda: reason in machine.health()["problem"], f"{machine.name} says '{reason}'")
        self.assertEqual(machine.list("", 1)["status"], Status.UNAVAILABLE)
        self.assertNotEqual(machine.commit({}, {"while stalled": ""}, 0.2)["status"], Status.OK)
