#!/usr/bin/env python3
"""usage: rank PREFIX SELF MACHINES UNKNOWNS SEED 'SETTINGS' ['SETTINGS'...]

Start this once on each of the machines PREFIX0, PREFIX1, ... with the same arguments but SELF. For each set of
settings, rank 0 prints the seconds, the digest, the bytes sent and the settings. See bench/README.md."""

import hashlib
import os
import select
import socket
import subprocess
import sys
import tempfile
import time
from typing import IO

from rendezvous import Server, fields_of, say

HERE = os.path.dirname(os.path.realpath(__file__))
PORT = int(os.environ.get("RANK_PORT", 15000))  # MPICH listens on one of the next 500.
PATIENCE = float(os.environ.get("RANK_PATIENCE", 120))  # for the other ranks to arrive, in seconds
DEFAULTS = {
    "threads": "dedicated",
    "scheduler": "prio",
    "window": "16000",
    "sends": "100",
    "eager": str(16 << 20),
    "limit": os.environ.get("RANK_LIMIT", "120"),
}
PASSED_ON = "mapping order priority latency narrow wide near-band local-sums local-sweeps unsent buffer congestion"


def parse(text: str) -> dict[str, str]:
    settings = dict(DEFAULTS)
    for word in text.split():
        name, equals, value = word.partition("=")
        known = name in DEFAULTS or name in PASSED_ON.split() or name.startswith(("STARPU_", "MPIR_CVAR_"))
        if word != "default" and not (equals and known):
            sys.exit(f"rank: no such setting: {word}")
        if equals:
            settings[name] = value
    if settings["threads"] not in ("dedicated", "shared", "extra", "spare"):
        sys.exit("rank: threads is dedicated, shared, extra or spare")
    if not all(settings[name].isdigit() for name in ("window", "sends", "eager", "limit")):
        sys.exit("rank: window, sends, eager and limit are whole numbers")
    return settings


def starpu_environment(settings: dict[str, str]) -> dict[str, str]:
    cores = sorted(os.sched_getaffinity(0))
    threads = settings["threads"]
    workers = max(1, len(cores) - {"dedicated": 1, "spare": 2}.get(threads, 0))
    chosen: dict[str, object] = {
        "NCPU": workers,
        "WORKERS_CPUID": " ".join(map(str, cores[:workers])),
        "WORKERS_GETBIND": 0,
        "MPI_THREAD_CPUID": cores[0] if threads == "shared" else cores[-1],
        "SCHED": settings["scheduler"],
        "MPI_NDETACHED_SEND": settings["sends"],
        "SILENT": 1,
        "HOME": os.path.join(tempfile.gettempdir(), f"starpu-hlu-{socket.gethostname()}"),
    }
    if window := int(settings["window"]):
        chosen |= {"LIMIT_MAX_SUBMITTED_TASKS": window, "LIMIT_MIN_SUBMITTED_TASKS": window * 9 // 10}
    if threads == "shared":
        chosen |= {"MPI_DRIVER_CALL_FREQUENCY": 1, "MPI_DRIVER_TASK_FREQUENCY": 1}
    if threads == "extra":
        chosen |= {"WORKERS_NOBIND": 1, "MPI_NOBIND": 1}
    return {f"STARPU_{name}": str(value) for name, value in chosen.items()}


def submitting_cores(threads: str) -> list[int]:
    """Keeps the thread that submits off the MPI thread's core. StarPU binds the others itself."""
    cores = sorted(os.sched_getaffinity(0))
    return {"dedicated": cores[:-1], "spare": cores[-2:-1], "shared": cores[1:]}.get(threads) or cores


def graph_for(unknowns: int, seed: int) -> str:
    path = os.path.join(tempfile.gettempdir(), f"hlu-{unknowns}-{seed}.graph")
    if not os.path.exists(path):
        partial = f"{path}.{socket.gethostname()}.{os.getpid()}"
        options = [f"--unknowns={unknowns}", f"--seed={seed}", f"--binary-graph={partial}"]
        if subprocess.run([f"{HERE}/bin/troth-hlu-check", *options], stdout=subprocess.DEVNULL).returncode != 0:
            sys.exit("rank: cannot make the graph")
        with open(partial) as file:
            os.fsync(file.fileno())  # so that it is not written back during a run
        os.rename(partial, path)
    return path


class Rank:
    def __init__(self, prefix: str, index: int, machines: int):
        self.index, self.machines = index, machines
        self.address = socket.gethostbyname(f"{prefix}{index}")
        self.meeting = (socket.gethostbyname(f"{prefix}0"), PORT)
        if index == 0:
            Server(self.meeting, machines)

    def dial(self, run: str) -> socket.socket:
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                connection = socket.create_connection(self.meeting, timeout=5)
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    sys.exit(f"rank {self.index}: cannot reach rank 0 at {self.meeting}: {error}")
                time.sleep(0.2)
        connection.settimeout(None)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        say(connection, f"cmd=hello run={run} rank={self.index}")
        return connection

    def join(self, run: str) -> socket.socket:
        """Tries again, because rank 0 may still be ending its previous command."""
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            control = self.dial(run)
            say(control, "cmd=join")
            if hear(control, PATIENCE).get("cmd") == "go":
                return control
            control.close()
            time.sleep(0.2)
        sys.exit(f"rank {self.index}: the other ranks did not all arrive with the same arguments")

    def start(self, run: str, graph: str, settings: dict[str, str], errors: IO[str]) -> subprocess.Popen[str]:
        with self.dial(run) as pmi:
            environment = os.environ | starpu_environment(settings) | {
                "PMI_FD": str(pmi.fileno()),
                "PMI_RANK": str(self.index),
                "PMI_SIZE": str(self.machines),
                "MPIR_CVAR_CH3_INTERFACE_HOSTNAME": self.address,
                "MPIR_CVAR_CH3_PORT_RANGE": f"{PORT + 1}:{PORT + 500}",
                "MPIR_CVAR_CH3_EAGER_MAX_MSG_SIZE": settings["eager"],
            }
            environment |= {name: value for name, value in settings.items() if name.isupper()}
            options = [f"--{name}={settings[name]}" for name in PASSED_ON.split() if name in settings]
            command = [f"{HERE}/bin/starpu_hlu", graph, *options]
            return subprocess.Popen(
                command, env=environment, pass_fds=[pmi.fileno()], stdout=subprocess.PIPE, stderr=errors, text=True
            )

    def run(self, run: str, graph: str, text: str) -> bool:
        settings = parse(text)
        with self.join(run) as control, tempfile.TemporaryFile("w+", errors="replace") as errors:
            began = time.monotonic()
            child = self.start(run, graph, settings, errors)
            os.sched_setaffinity(child.pid, submitting_cores(settings["threads"]))
            status: int | None = None
            usage = None
            while status is None and time.monotonic() - began < int(settings["limit"]):
                if select.select([control], [], [], 0.2)[0]:
                    break
                if (reaped := os.wait4(child.pid, os.WNOHANG))[0]:
                    _, status, usage = reaped
                    child.returncode = os.waitstatus_to_exitcode(status)
            child.kill()
            figures = child.communicate()[0].strip()
            say(control, f"cmd=leave ok={int(status == 0)} kb={usage.ru_maxrss if usage else 0}")
            outcome = hear(control, int(settings["limit"]))
            errors.seek(0)
            # StarPU always warns that the folder it was built for is missing.
            sys.stderr.writelines([line for line in errors if "_perf_model_add_dir" not in line][:20])
        elapsed = time.monotonic() - began
        if self.index == 0:
            failure = "timeout" if elapsed >= int(settings["limit"]) - 1 else f"failed-on-rank-{outcome.get('rank')}"
            print(figures or f"{failure} - -", text, flush=True)
            if outcome.get("ok") == "1":
                note(f"{elapsed:.1f} s in all; the largest rank took {int(outcome['kb']) / 1e6:.2f} GB")
        return outcome.get("ok") == "1" and "WRONG" not in figures


def hear(connection: socket.socket, seconds: float) -> dict[str, str]:
    line = b""
    try:
        while select.select([connection], [], [], seconds)[0] and (byte := connection.recv(1)) not in (b"", b"\n"):
            line += byte
    except OSError:
        pass
    return fields_of(line.decode())


def note(text: str) -> None:
    print(f"# {text}", file=sys.stderr, flush=True)


def main() -> int:
    if len(sys.argv) < 7 or not all(word.isdigit() for word in sys.argv[2:6]):
        sys.exit(__doc__)
    index, machines, unknowns, seed = map(int, sys.argv[2:6])
    if not index < machines <= 64:
        sys.exit("rank: SELF must be less than MACHINES, which is at most 64")
    for text in sys.argv[6:]:
        parse(text)
    try:
        rank = Rank(sys.argv[1], index, machines)
    except OSError as error:
        sys.exit(f"rank {index}: cannot find the machines, or listen on port {PORT}: {error}")
    began = time.monotonic()
    graph = graph_for(unknowns, seed)
    if index == 0:
        note(f"the graph was ready in {time.monotonic() - began:.1f} s")
    job = hashlib.sha256(repr(sys.argv[3:]).encode()).hexdigest()[:16]
    passed = [rank.run(f"{job}-{turn}", graph, text) for turn, text in enumerate(sys.argv[6:])]
    if index == 0:
        time.sleep(0.5)  # Its last answers are still on their way.
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
