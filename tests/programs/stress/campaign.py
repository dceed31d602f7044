"""Runs `race` between threads, between processes and over TCP, and prints how often each order occurred.

Exits with an error at the first lost wakeup, wrong value or leak, or if a way never saw both orders.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SHAPES = {
    "tcp": ["--nodes=2", "--workers=2", "--transport=tcp"],
    "processes": ["--nodes=2", "--workers=1"],
    "threads": ["--nodes=1", "--workers=2"],
}
FULL_RUN_CORES = 8


def race(build: Path, way: str, waits: int) -> dict[str, int]:
    # The small budget keeps the cache of remote copies, and so the table of cells, small.
    options = [*SHAPES[way], "--memory=64M", "--no-checkpoints", "--json"]
    command = [str(build / "bin/troth"), "run", *options, "--", str(build / "tests/race"), str(waits)]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    report = json.loads(ended.stdout or "{}")
    if ended.returncode != 0 or report["attempts"] != 1 or report["leaked_promises"] != 0:
        raise RuntimeError(f"{way}: {ended.stdout}{ended.stderr[-4000:]}")
    counts: dict[str, int] = json.loads(report["result"])
    return counts | {"seconds": round(report["seconds"])}


def main() -> None:
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(os.environ.get("TROTH_BUILD", "build")))
    for way in SHAPES:
        parser.add_argument(f"--{way}", type=float, required=True, metavar="WAITS")
    parser.add_argument("--waits-per-job", type=float, default=2.5e7)
    parser.add_argument("--jobs", type=int, default=min(4, max(1, cores // 4)), help="to run at once")
    parser.add_argument("--small-share", type=float, default=1, help=f"to run on under {FULL_RUN_CORES} cores")
    options = parser.parse_args()

    share = options.small_share if cores < FULL_RUN_CORES else 1
    wanted = {way: int(getattr(options, way) * share) for way in SHAPES}
    most = int(options.waits_per_job)
    jobs = [(way, min(most, waits - first)) for way, waits in wanted.items() for first in range(0, waits, most)]
    totals: dict[str, Counter[str]] = {way: Counter() for way in SHAPES}
    with ThreadPoolExecutor(options.jobs) as pool:
        for (way, _), counts in zip(jobs, pool.map(lambda job: race(options.build.resolve(), *job), jobs)):
            totals[way]["most_cells"] = max(totals[way]["most_cells"], counts.pop("cells"))
            totals[way].update(counts)
            print(way, dict(totals[way]), file=sys.stderr, flush=True)
    print(json.dumps(totals, indent=2))
    for way, total in totals.items():
        if wanted[way] == 0:
            continue
        if total["waits"] < wanted[way] or total["attach_first"] == 0 or total["set_first"] == 0:
            sys.exit(f"{way}: the run was short, or saw only one order")
        if total["most_cells"] * 10 > total["waits"]:
            sys.exit(f"{way}: cells were hardly reused")


if __name__ == "__main__":
    main()
