"""Runs the H-LU on Troth and its task graph on StarPU-MPI in turn, and prints a Markdown table."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from typing import Callable

from compare import BUILD, mpi_output, output_of, print_table

Tuning = dict[str, str]

# What --tune tries, one choice at a time. The first of each is the default.
CHOICES = {
    "threads": ["shared", "dedicated", "extra"],
    "window": ["16000", "1000", "4000", "64000"],
    "order": ["path", "diagonal", "sequential"],
    "scheduler": ["prio", "lws", "eager", "modular-prio"],
    "narrow": ["0", "256", "512"],
    "latency": ["20", "0", "200"],
    "priority": ["path", "troth", "diagonal", "sequential"],
    "sends": ["100", "10", "1000"],
}
TUNED = {"mapping": "troth"} | {name: values[0] for name, values in CHOICES.items()}


@dataclass
class Run:
    seconds: float
    sent_bytes: int
    digest: str


@dataclass
class Setup:
    profile: str
    graph: str
    digest: str
    cores_each: int
    transport: str


def starpu_settings(tuning: Tuning, cores: int) -> list[str]:
    """The MPI thread doubles as a worker (shared), has a core of its own (dedicated), or competes for one."""
    settings = {
        "NCPU": cores - 1 if tuning["threads"] == "dedicated" else cores,
        "SCHED": tuning["scheduler"],
        "LIMIT_MAX_SUBMITTED_TASKS": tuning["window"],
        "LIMIT_MIN_SUBMITTED_TASKS": int(tuning["window"]) * 9 // 10,
        "MPI_NDETACHED_SEND": tuning["sends"],
        "SILENT": 1,
        "NOPENCL": 0,
    }
    if tuning["threads"] == "shared":
        settings |= {"MPI_DRIVER_CALL_FREQUENCY": 1, "MPI_DRIVER_TASK_FREQUENCY": 1}
    if tuning["threads"] == "extra":
        settings |= {"WORKERS_NOBIND": 1}
    return [f"STARPU_{name}={value}" for name, value in settings.items()]


def run_starpu(setup: Setup, tuning: Tuning) -> Run:
    program = ["starpu_hlu", setup.graph]
    program += [f"--{name}={tuning[name]}" for name in ("mapping", "narrow", "latency", "order", "priority")]
    settings = starpu_settings(tuning, setup.cores_each)
    seconds, digest, sent_bytes = mpi_output(program, setup.cores_each, setup.transport, settings).split()
    return Run(float(seconds), int(sent_bytes), digest)


def run_troth(setup: Setup, *options: str) -> Run:
    nodes = len(os.sched_getaffinity(0)) // setup.cores_each
    shape = [f"--nodes={nodes}", f"--workers={setup.cores_each}", f"--transport={setup.transport}"]
    job = [f"{BUILD}/bin/troth-hlu", f"--profile={setup.profile}", *options]
    report = json.loads(output_of([f"{BUILD}/bin/troth", "run", *shape, "--json", "--", *job]))
    return Run(report["seconds"], report["network_bytes"], report["result"])


def checked(setup: Setup, run: Run) -> Run:
    if run.digest != setup.digest:
        sys.exit(f"the digest is {run.digest}, and should be {setup.digest}")
    return run


def tune(setup: Setup, tuning: Tuning) -> Tuning:
    """Keeps each choice that is faster than the best so far. Timings are noisy, so it must be by 2%."""
    best = checked(setup, run_starpu(setup, tuning)).seconds
    print(f"{setup.transport}: at first {best:.2f} s")
    for name, values in CHOICES.items():
        for value in [value for value in values if value != tuning[name]]:
            try:
                seconds = checked(setup, run_starpu(setup, tuning | {name: value})).seconds
            except subprocess.CalledProcessError as error:
                print(error.stderr, file=sys.stderr)
                seconds = float("inf")
            print(f"{name} {value}: {seconds:.2f}", flush=True)
            if seconds < 0.98 * best:
                best, tuning = seconds, tuning | {name: value}
    print(f"{setup.transport}: {best:.2f} s with {tuning}")
    return tuning


def compare(setup: Setup, tuning: Tuning, turns: int, bound: float) -> list[list[str]]:
    contenders: dict[str, Callable[[], Run]] = {
        "Troth": lambda: run_troth(setup),
        "Troth, no hints": lambda: run_troth(setup, "--no-hints"),
        "StarPU-MPI": lambda: run_starpu(setup, tuning),
        "StarPU-MPI, placed as 0.2.0": lambda: run_starpu(setup, tuning | {"mapping": "fixed"}),
    }
    if setup.transport == "shm":
        del contenders["Troth, no hints"]  # Places mean little when all the memory is shared.
    results: dict[str, list[Run]] = defaultdict(list)
    for turn in range(turns):
        for who, run in contenders.items():
            print(f"run {turn + 1}: {who}, {setup.transport}", file=sys.stderr)
            results[who].append(checked(setup, run()))
    rows = []
    for who, runs in results.items():
        median = statistics.median(run.seconds for run in runs)
        seconds = ", ".join(f"{each:.2f}" for each in sorted(run.seconds for run in runs))
        gigabytes = statistics.median(run.sent_bytes for run in runs) / 1e9
        rows.append([who, setup.transport, seconds, f"{median / bound:.2f}", f"{gigabytes:.1f}"])
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/compare-hlu", description=__doc__)
    parser.add_argument("--profile", choices=["tiny", "small", "medium"], default="small")
    parser.add_argument("--transport", choices=["tcp", "shm"], action="append", help="both by default")
    parser.add_argument("--cores-each", type=int, default=4, help="for each process")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--tune", action="store_true", help="search for StarPU's best settings first")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help=", ".join(CHOICES))
    options = parser.parse_args()
    available = sorted(os.sched_getaffinity(0))
    if options.cores_each not in range(2, len(available) // 2 + 1):
        parser.error(f"there must be two processes of two cores or more, and there are {len(available)} cores")
    cores = len(available) // options.cores_each * options.cores_each
    os.sched_setaffinity(0, available[:cores])
    tuning = TUNED | dict(setting.split("=") for setting in options.set)

    rows = [["Runtime", "Transport", "Seconds", "Median × bound", "GB sent"]]
    with tempfile.NamedTemporaryFile() as graph:
        checker = [f"{BUILD}/bin/troth-hlu-check", f"--profile={options.profile}", f"--binary-graph={graph.name}"]
        shape = json.loads(output_of([*checker, "--json"]))
        bound = max(shape["work_seconds"] / cores, shape["path_seconds"])
        for transport in options.transport or ["tcp", "shm"]:
            setup = Setup(options.profile, graph.name, shape["digest"], options.cores_each, transport)
            best = tune(setup, tuning) if options.tune else tuning
            rows += compare(setup, best, options.runs, bound)
    print(f"`{options.profile}` on {cores // options.cores_each} × {options.cores_each}; bound {bound:.2f} s\n")
    print_table(rows)


if __name__ == "__main__":
    main()
