"""Runs one job on stand-in machines while it loses one at a fixed period, and says what each attempt saved.

It needs root, since each machine has a network namespace and a disk image, as in tools/chaos. Build troth-cli,
chaos_job and chaos_shim first. The usual job holds --live MiB on each machine, and renews 1 MiB every 0.1 s.
Times in the table are seconds from the attempt's beginning, as the indexes of parts appear on the disks.
A + after the checkpoint that was loaded means a young cut that came after it.
"""

import argparse
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from compare import BUILD, print_table

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools/chaos"))

from cluster import Cluster, Shape, eventually, remarks  # noqa: E402
from machine import Machine, Site, shell  # noqa: E402
from main import NAMESPACES  # noqa: E402
from record import Json, Record  # noqa: E402

Part = tuple[int, ...]  # attempt, epoch and domain


class PartWatch(threading.Thread):
    """Notes when each machine first lists each part."""

    def __init__(self, machines: list[Machine]) -> None:
        super().__init__(daemon=True)
        self.machines = machines
        self.seen: dict[Part, dict[str, float]] = {}
        self.stopped = threading.Event()

    def run(self) -> None:
        while not self.stopped.wait(0.02):
            for machine in self.machines:
                for part in machine.parts("job"):
                    self.seen.setdefault(part, {}).setdefault(machine.name, time.time())

    def trace(self, attempt: Json, end: float) -> list[str]:
        """Its first cut: the first and last part listed by its saver, and the last copied. Then the last repair."""
        began, number = attempt["began_at"], attempt["attempt"]
        cuts = sorted(part[1] for part in self.seen if part[0] == number)
        first = [sorted(times.values()) for part, times in self.seen.items() if part[:2] == (number, *cuts[:1])]
        whole = len(first) >= attempt["machines"]
        older = (times.values() for part, times in self.seen.items() if part[0] < number)
        moments = [
            min((times[0] for times in first), default=None),
            max(times[0] for times in first) if whole else None,
            max(times[1] for times in first) if whole and all(len(times) > 1 for times in first) else None,
            max((at for times in older for at in times if began < at < end), default=None),
        ]
        return [f"{at - began:.1f}" if at else "-" for at in moments]


def keeper_cpu_seconds(machines: list[Machine]) -> float:
    stats = (Path(f"/proc/{machine.keeper.pid}/stat").read_text() for machine in machines if machine.keeper)
    return sum(int(ticks) for stat in stats for ticks in stat.split()[13:15]) / os.sysconf("SC_CLK_TCK")


def lose_machines(cluster: Cluster, options: argparse.Namespace) -> None:
    """Spares the coordinator, whose loss is another matter."""
    draw = random.Random(options.seed)
    spared = cluster.coordinator()
    began = time.monotonic()
    for loss in range(1, options.losses + 1):
        live = [machine for machine in cluster.machines if machine.keeper]
        others = [machine for machine in live if machine is not spared]
        others = [machine for machine in others if any(machine.folder.glob("work/job.*/launch-*"))] or others
        harmless = [each for each in others if options.heirs or not each.has_last_copy("job", live)]
        victim = draw.choice(harmless or others)
        if options.silent:
            victim.set_link("down")
        victim.kill()
        if options.replaces:
            cluster.add_machine()
        time.sleep(max(0.0, began + loss * options.period - time.monotonic()))


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.found()
    held = ["tests/chaos_job", "hoard", "1", "1000000", str(options.live * options.machines), "100"]
    program, *arguments = options.job or held
    interval = [f"--env=TROTH_CHECKPOINT_MS={options.interval_ms}"] if options.interval_ms else []
    cluster.troth("submit", "--id=job", *interval, "--", options.build / program, *arguments).check_returncode()
    watch = PartWatch(cluster.machines)
    watch.start()

    def look() -> Json:
        report: Json = cluster.status()["jobs"][0]
        return report

    eventually(lambda: look()["checkpoints"] >= options.first_cuts)
    for machine in cluster.machines if options.megabits else []:
        machine.throttle(options.megabits)
    before, cpu_before, began = look(), keeper_cpu_seconds(cluster.machines), time.monotonic()
    lose_machines(cluster, options)
    time.sleep(options.calm)
    after, cpu, ended = look(), keeper_cpu_seconds(cluster.machines) - cpu_before, time.time()
    watch.stopped.set()

    rows = ["Attempt,Machines,Lasted,Loaded,Tasks in that,Running,First part,Last part,Copied,Last repair".split(",")]
    for attempt in after["history"]:
        end, running = attempt["ended_at"] or ended, attempt["running_at"]
        rows.append([str(attempt["attempt"]), str(attempt["machines"]), f"{end - attempt['began_at']:.1f}"])
        rows[-1] += [str(attempt["checkpoint"]) + "+" * ("young_cut" in attempt), str(attempt["restored_tasks"])]
        rows[-1] += [f"{running - attempt['began_at']:.1f}" if running else "-", *watch.trace(attempt, end)]
    print_table(rows)
    cuts = after["checkpoints"] - before["checkpoints"]
    print(f"{cuts} commits and {after.get('young_cuts', 0)} young cuts in {time.monotonic() - began:.1f} s;",
          f"tasks went from {before['tasks']} to {after['tasks']}")
    if after["state"] != "running" or remarks(after):
        print(after["state"], after.get("error") or remarks(after))
    if not options.losses:
        print(f"keepers used {cpu:.2f} s of CPU, {1000 * cpu / max(cuts, 1) / options.machines:.1f} ms a machine a cut")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=BUILD)
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--workers", type=int, default=1, help="on each machine")
    parser.add_argument("--live", type=int, default=100, help="MiB on each machine")
    parser.add_argument("--megabits", type=int, default=200, help="that each may send a second; 0 for no limit")
    parser.add_argument("--first-cuts", type=int, default=2, help="commits before the links thin and losses begin")
    parser.add_argument("--losses", type=int, default=4)
    parser.add_argument("--period", type=float, default=5, help="seconds between losses")
    parser.add_argument("--heirs", action="store_true", help="a loss may take the last copy of a part")
    parser.add_argument("--silent", action="store_true", help="a lost machine does not even reset connections")
    parser.add_argument("--replaces", action="store_true", help="a new machine starts at each loss")
    parser.add_argument("--calm", type=float, default=0, help="seconds to go on after the last period")
    parser.add_argument("--interval-ms", type=int, default=0, help="between cuts, in place of the runtime's choice")
    parser.add_argument("--seed", type=int, default=1, help="chooses the victims")
    parser.add_argument("job", nargs="*", help="another program, by its path in the build, and its arguments")
    options = parser.parse_args()
    if os.getpid() != 1:
        # Every process and mount ends with these namespaces.
        with tempfile.TemporaryDirectory(prefix="troth-losses-") as folder:
            command = [*NAMESPACES, sys.executable, "-B", *sys.argv]
            sys.exit(subprocess.run(command, env=os.environ | {"TROTH_LOSSES_FOLDER": folder}).returncode)
    scratch = Path(os.environ["TROTH_LOSSES_FOLDER"])
    shell("mount", "-t", "tmpfs", "tmpfs", scratch)
    site = Site(options.build, scratch, scratch, isolated=True)
    shape = Shape(options.machines, workers=options.workers, memory="8G", disk_gib=16, has_site_etcd=True)
    measure(Cluster(site, Record(scratch / "record.jsonl"), shape), options)


if __name__ == "__main__":
    main()
