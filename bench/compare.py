"""Runs troth-bench and its peers in turn on the same cores, and prints Markdown tables of median (worst)."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import Callable

BUILD = Path(__file__).resolve().parents[1] / "build"
SHARED_COLUMNS = {
    "empty": "CPU ns",
    "wait-local": "CPU ns",
    "wait-remote": "CPU ns",
    "hop": "µs",
    "metg": "µs",
    "tiled-lu": "%",
    "hot": "ms",
}
HIGHER_IS_BETTER = {"tiled-lu", "short-tasks"}
TIME_LIMIT_SECONDS = 300

# Lets StarPU's MPI thread work too. Otherwise it takes one of a rank's two cores.
STARPU_SETTINGS = [
    "STARPU_NCPU=2",
    "STARPU_SCHED=prio",
    "STARPU_SILENT=1",
    "STARPU_NOPENCL=0",
    "STARPU_MPI_DRIVER_CALL_FREQUENCY=1",
    "STARPU_MPI_DRIVER_TASK_FREQUENCY=1",
]

Figures = dict[str, float]


def output_of(command: list[str], limit_seconds: int = TIME_LIMIT_SECONDS) -> str:
    """`timeout` ends a run with SIGTERM, which lets mpirun and troth stop their own processes."""
    limited = ["timeout", "--kill-after=10", str(limit_seconds), *command]
    return subprocess.run(
        limited, check=True, capture_output=True, text=True, stdin=subprocess.DEVNULL
    ).stdout


def parse_figures(table: str) -> Figures:
    return {row[0]: float(row[1]) for row in map(str.split, table.splitlines())}


def run_troth(nodes: int, workers: int, transport: str) -> Figures:
    shape = [f"--nodes={nodes}", f"--workers={workers}", f"--transport={transport}"]
    report = output_of(
        [f"{BUILD}/bin/troth", "run", *shape, "--json", "--", f"{BUILD}/bin/troth-bench", "all"]
    )
    return parse_figures(json.loads(report)["result"])


def run_tbb() -> Figures:
    return parse_figures(output_of([f"{BUILD}/bench/one_tbb"]))


def mpi_output(program: list[str], cores_each: int, transport: str, settings: list[str]) -> str:
    """Runs bench/PROGRAM with as many ranks as this process has cores for."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    for name, value in {
        "pml": "ob1",
        "btl": "self,vader" if transport == "shm" else "self,tcp",
        "btl_tcp_if_include": "lo",
        "oob_tcp_if_include": "lo",
        "mpi_yield_when_idle": "0",
    }.items():
        command += ["--mca", name, value]
    with tempfile.TemporaryDirectory() as home:
        for first in range(0, len(cores), cores_each):
            own = ",".join(cores[first : first + cores_each])
            # StarPU binds through hwloc, which ignores taskset, so a rank is shown only its own cores.
            topology = f"HWLOC_SYNTHETIC=pack:1 numa:1 l3:1 core:{cores_each} pu:1(indexes={own})"
            environment = ["env", topology, "HWLOC_THISSYSTEM=1", f"STARPU_HOME={home}/{first}", *settings]
            command += ["-np", "1", *environment, "taskset", "-c", own]
            command += [f"{BUILD}/bench/{program[0]}", *program[1:], ":"]
        return output_of(command[:-1])


def run_mpi(program: str, cores_each: int, transport: str, settings: list[str]) -> Figures:
    return parse_figures(mpi_output([program], cores_each, transport, settings))


def contenders(cores: int) -> dict[str, Callable[[], Figures]]:
    runs: dict[str, Callable[[], Figures]] = {
        f"Troth 1 × {cores}": partial(run_troth, 1, cores, "shm"),
        f"oneTBB 1 × {cores}": run_tbb,
    }
    pairs = cores // 2
    for transport in ("shm", "tcp"):
        runs[f"Troth {pairs} × 2 {transport}"] = partial(run_troth, pairs, 2, transport)
        runs[f"StarPU {pairs} × 2 {transport}"] = partial(
            run_mpi, "starpu_mpi", 2, transport, STARPU_SETTINGS
        )
        runs[f"bare MPI {cores} × 1 {transport}"] = partial(run_mpi, "bare_mpi", 1, transport, [])
    return runs


def cell(name: str, runs: list[Figures]) -> str:
    figures = [run[name] for run in runs if name in run]
    if not figures:
        return "-"
    worst = min(figures) if name in HIGHER_IS_BETTER else max(figures)
    return "{:g} ({:g})".format(*(float(f"{figure:.3g}") for figure in (statistics.median(figures), worst)))


def print_table(rows: list[list[str]]) -> None:
    for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]]:
        print("| " + " | ".join(row) + " |")
    print()


def print_tables(results: dict[str, list[Figures]]) -> None:
    header = ["Processes × cores", *(f"`{name}`, {unit}" for name, unit in SHARED_COLUMNS.items())]
    print_table(
        [header, *([who, *(cell(name, runs) for name in SHARED_COLUMNS)] for who, runs in results.items())]
    )
    own = {who: runs for who, runs in results.items() if who.startswith("Troth")}
    names = dict.fromkeys(name for runs in own.values() for run in runs for name in run)
    rows = [
        [f"`{name}`", *(cell(name, runs) for runs in own.values())]
        for name in names
        if name not in SHARED_COLUMNS
    ]
    if rows:
        print_table([["`troth-bench`", *own], *rows])


def main() -> int:
    available = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    parser.add_argument(
        "--cores", type=int, default=min(16, len(available) // 2 * 2), help="even, and at least 4"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="run only the rows whose names contain this")
    options = parser.parse_args()
    if options.cores not in range(4, len(available) + 1, 2):
        parser.error(f"--cores must be even and at least 4, and there are {len(available)} cores")
    os.sched_setaffinity(0, available[-options.cores :])

    results: dict[str, list[Figures]] = defaultdict(list)
    failures = 0
    for turn in range(options.runs):
        for who, run in contenders(options.cores).items():
            if options.only not in who:
                continue
            print(f"run {turn + 1}: {who}", file=sys.stderr)
            runs = results[who]
            try:
                runs.append(run())
            except subprocess.CalledProcessError as error:
                failures += 1
                print(
                    f"{who} failed with status {error.returncode}:\n{error.stdout}{error.stderr}",
                    file=sys.stderr,
                )
    print_tables(results)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
