#!/usr/bin/env python3
"""Says where the time of one traced `troth-hlu` went, phase by phase and machine by machine.

  time_table.py sample KEEPER_PID >SAMPLES                 On each machine, from before the job until after it
  time_table.py reduce UNKNOWNS TRACE SAMPLES >MACHINE     On each. TRACE is in the keeper's logs/JOB/.
  time_table.py table REPORT MACHINE...                    REPORT is from `troth wait --json`.

The machines' clocks must agree to about a tenth of a second.
"""

import collections
import contextlib
import json
import os
import pathlib
import statistics
import struct
import sys
import time
from typing import Any

Record = dict[str, Any]

STEP = 0.25  # seconds
TRACE_RECORD = struct.Struct("<QQQqqqIHH8x")  # src/launch/trace.hpp
CLOCK_KIND = 0xFFFF
TICK = os.sysconf("SC_CLK_TCK")
# A task's priority is its block's row + column, and then comes the backward solve; see apps/hmatrix/hints.hpp.
PHASES = ["Pivots, first quarter", "Second quarter", "Third quarter", "Last quarter", "Backward solve"]


def process_seconds(keeper: int) -> dict[str, float]:
    """The CPU of each process that is up, by whose it is."""
    stats = {}
    for path in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().rpartition(")")
            stats[int(path.parent.name)] = (name.partition("(")[2], rest.split())
    spent: dict[str, float] = collections.defaultdict(float)
    for pid, (name, fields) in stats.items():
        if pid == keeper or int(fields[1]) == keeper:
            owner = "keeper" if pid == keeper or name == "etcd" else "node"
            spent[owner] += sum(map(int, fields[11:15])) / TICK
    return spent


def sample(keeper: int) -> None:
    while os.path.exists(f"/proc/{keeper}"):
        ticks = [int(word) / TICK for word in pathlib.Path("/proc/stat").read_text().split()[1:9]]
        disks = [line.split() for line in pathlib.Path("/proc/diskstats").read_text().splitlines()]
        print(json.dumps({"at": time.time(), "all": sum(ticks), "idle": ticks[3], "disk_wait": ticks[4],
                          "stolen": ticks[7], "disk_busy": max(int(disk[12]) for disk in disks) / 1000,
                          **process_seconds(keeper)}), flush=True)
        time.sleep(STEP)


def reduce(unknowns: int, trace: pathlib.Path, samples: pathlib.Path) -> Record:
    head, _, body = trace.read_bytes().partition(b"\n")
    header = json.loads(head)
    busy: dict[int, float] = collections.defaultdict(float)
    phases = [{"ended_at": 0.0, "tasks": 0, "seconds": 0.0} for _ in PHASES]
    queued: collections.Counter[int] = collections.Counter()  # by powers of two of microseconds
    for _, _, _, priority, start, duration, queued_us, kind, _ in TRACE_RECORD.iter_unpack(body):
        if kind == CLOCK_KIND:
            continue
        ended_at = (header["wall_clock_lead"] + start + duration) / 1e9
        busy[int(ended_at / STEP)] += duration / 1e9
        queued[queued_us.bit_length()] += 1
        if priority <= 0 or not header["kinds"][kind].startswith("hmatrix::"):  # the digest has no phase
            continue
        phase = phases[min(priority * 2 // unknowns, len(PHASES) - 1)]
        phase["ended_at"] = max(phase["ended_at"], ended_at)
        phase["tasks"] += 1
        phase["seconds"] += duration / 1e9
    return {"workers": header["workers"] * header["nodes"], "busy": busy, "phases": phases, "queued": queued,
            "samples": [json.loads(line) for line in samples.read_text().splitlines()]}


def spent_between(machine: Record, begin: float, end: float) -> dict[str, float]:
    samples = [each for each in machine["samples"] if "node" in each]  # a node that has ended counts as its keeper
    first, last = (min(samples, key=lambda each: float(abs(each["at"] - at))) for at in (begin, end))
    spent = {key: last[key] - first[key] for key in last}
    spent["tasks"] = sum(seconds for step, seconds in machine["busy"].items()
                         if first["at"] <= int(step) * STEP < last["at"])
    return spent


def phase_row(number: int, machines: dict[str, Record], begin: float, zero: float) -> tuple[str, float]:
    """A row of the table, and when nine tenths of the machines had finished the phase."""
    ends = sorted((machine["phases"][number]["ended_at"], name) for name, machine in machines.items()
                  if machine["phases"][number]["tasks"])
    half, most, (last, latest) = ends[(len(ends) - 1) // 2][0], ends[(9 * len(ends) - 1) // 10][0], ends[-1]
    spent: dict[str, float] = collections.defaultdict(float)
    for machine in machines.values():
        for key, seconds in spent_between(machine, begin, most).items():
            spent[key] += seconds
    parts = [spent["tasks"], spent["node"] - spent["tasks"], spent["keeper"],
             spent["all"] - sum(spent[key] for key in ("node", "keeper", "idle", "disk_wait")),
             spent["disk_wait"], spent["idle"]]
    work = {name: machine["phases"][number]["seconds"] for name, machine in machines.items()}
    shares = [(part, spent["all"]) for part in parts] + [(spent["disk_busy"], spent["at"])]
    cells = [PHASES[number], *(f"{at - zero:.1f}" for at in (half, most, last)),
             *(f"{part / whole:.0%}" if whole else "-" for part, whole in shares),  # a phase may be briefer than STEP
             f"{latest}, {work[latest] / statistics.mean(work.values()):.1f}",
             f"{max(work.values()) / statistics.mean(work.values()):.1f}"]
    return "| " + " | ".join(cells) + " |", most


def table(report: Record, machines: dict[str, Record]) -> None:
    print("| Phase | Half done, s | 90% | Last | Tasks | Rest of the nodes | Keepers | Rest of the machine "
          "| Waiting for the disk | Idle | Disk busy | The last, and its work ÷ the mean | The busiest's |")
    print("|---" * 13 + "|")
    begin = report["history"][-1]["running_at"]
    for number in range(len(PHASES)):
        row, begin = phase_row(number, machines, begin, report["submitted_at"])
        print(row)
    queued: collections.Counter[int] = collections.Counter()
    for machine in machines.values():
        queued.update({int(bits): count for bits, count in machine["queued"].items()})
    for share in (0.5, 0.99):
        bits = next(bits for bits in sorted(queued)
                    if sum(queued[less] for less in range(bits + 1)) >= share * queued.total())
        print(f"{share:.0%} of tasks were queued for under {2 ** bits} µs.")


def main(verb: str, *words: str) -> None:
    paths = [pathlib.Path(word) for word in words]
    if verb == "sample":
        sample(int(words[0]))
    elif verb == "reduce":
        print(json.dumps(reduce(int(words[0]), paths[1], paths[2])))
    elif verb == "table":
        table(json.loads(paths[0].read_text()), {path.stem: json.loads(path.read_text()) for path in paths[1:]})
    else:
        sys.exit(__doc__)


if __name__ == "__main__":
    main(*sys.argv[1:] or ["help"])
