"""Plays the plans and troth-chaos's scenarios on new seeds until the time is up, and judges every record."""

import argparse
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checker
import main as chaos
import record
from compiling import compile_programs
from doctor import SPOILERS, try_spoilers
from judge import PROMISES, Judge
from plans import PLANS

FAULT_SECONDS = 60
RUN_SECONDS = 140  # about what a run takes in all, so none begins later than this before the end
SCENARIOS = """medley random restored_catalog loss_in_repair groups long_tasks_and_losses given_up_in_young_cuts calm
    unplaced site_etcd talks power_cut_after_young_cuts power_loss_when_done minority loss_in_copy thin_medley
    far_random hold_in_repair drain_in_repair storm_in_tight_memory old_disk_must_not_vote garbled""".split()


class Campaign:
    def __init__(self, build: Path, out: Path) -> None:
        self.build, self.out = build, out
        self.checks, self.broken, self.coverage = Counter[str](), Counter[str](), Counter[str]()
        self.caught: dict[str, bool] = {}  # by promise, for doctored records
        self._lock = threading.Lock()

    def play(self, name: str, seed: int) -> None:
        began, logs = time.monotonic(), self.out / f"{name}-{seed}"
        if name in PLANS:
            shutil.rmtree(logs, ignore_errors=True)
            logs.mkdir()
            command = [*chaos.NAMESPACES, "timeout", "--foreground", "--kill-after=30", chaos.RUN_LIMIT_SECONDS,
                       sys.executable, "-B", Path(__file__).with_name("play.py"), self.build, self.out / "programs",
                       logs, name, seed, FAULT_SECONDS]
            with (logs / "run.log").open("w") as log:
                subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        else:
            chaos.Campaign(self.build, self.out, isolated=True, keep=True).play(name, seed)
        with self._lock:
            if self.judge(f"{name}:{seed}, {time.monotonic() - began:.0f} s", logs / "record.jsonl"):
                shutil.rmtree(logs)

    def judge(self, run: str, path: Path) -> bool:
        events = record.load(path)
        if any(event["kind"] == "runs" for event in events):
            verdict = (judge := Judge(events)).judge()
            self.coverage += judge.coverage + Counter(["runs of plans"])
            if not verdict.violations:
                self.caught.update(try_spoilers(events, [each for each in SPOILERS if each not in self.caught]))
        else:
            verdict = checker.check(events)
            self.coverage.update(f"fault {event['name']}" for event in events if event["kind"] == "fault")
            self.coverage.update({"runs of scenarios": 1, "jobs in scenarios": sum(
                event["kind"] == "sent" for event in events)})
        self.checks += verdict.checks
        self.broken.update({promise for promise, _ in verdict.violations})
        print(f"FAIL {run}: {path.parent}" if verdict.violations else f"ok   {run}")
        chaos.print_violations(verdict)
        return not verdict.violations

    def run(self, names: list[str], seed: int, until: float, parallel: int) -> None:
        """Two runs in three are of the plans."""
        plans, scenarios = itertools.cycle(PLANS), itertools.cycle(SCENARIOS)
        turns = itertools.cycle(names) if names else (
            next(each) for each in itertools.cycle([plans, plans, scenarios]))
        runs = enumerate(turns, seed)

        def lane(_: int) -> None:
            while True:
                with self._lock:
                    own_seed, name = next(runs)
                self.play(name, own_seed)
                if time.monotonic() > until - RUN_SECONDS:
                    return

        with ThreadPoolExecutor(parallel) as pool:
            list(pool.map(lane, range(parallel)))

    def conclude(self) -> int:
        print(f"\n{'PROMISE':18}{'VERDICT':12}{'CHECKS':>8}  {'DOCTORED':10}")
        for promise in sorted(self.checks.keys() | PROMISES.keys()):
            verdict = "BROKEN" if self.broken[promise] else "kept" if self.checks[promise] else "untested"
            doctored = {True: "caught", False: "MISSED", None: ""}[self.caught.get(promise)]
            print(f"{promise:18}{verdict:12}{self.checks[promise]:8}  {doctored:10}{PROMISES.get(promise, '')}".strip())
        faults = Counter({name[6:]: count for name, count in self.coverage.items() if name.startswith("fault ")})
        print("\n" + "\n".join(f"{count:10} {name}" for name, count in sorted(self.coverage.items())
                               if not name.startswith("fault ")))
        print(f"{faults.total():10} faults:", ", ".join(f"{name} {count}" for name, count in sorted(faults.items())))
        return 1 if self.broken or not all(self.caught.values()) else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="tools/record/check", description=__doc__)
    parser.add_argument("build", type=Path, help="the build folder to test")
    parser.add_argument("seed", type=int, help="the first run's; each later one has the next")
    parser.add_argument("minutes", type=float, help="0 makes one run in each lane")
    parser.add_argument("--only", nargs="+", default=[], choices=[*PLANS, *SCENARIOS], metavar="NAME",
                        help=f"only these scenarios or plans, which are {', '.join(PLANS)}")
    parser.add_argument("--parallel", type=int, default=max(1, len(os.sched_getaffinity(0)) * 2 // 3), metavar="RUNS")
    parser.add_argument("--out", type=Path, help="where the logs of failed runs stay; a new folder by default")
    parser.add_argument("--judge", type=Path, nargs="+", metavar="RECORD", help="only judge these again")
    options = parser.parse_args()
    until, out = time.monotonic() + 60 * options.minutes, options.out or Path(tempfile.mkdtemp(prefix="troth-record-"))
    campaign = Campaign(options.build.resolve(), out.resolve())
    if options.judge:
        for path in options.judge:
            campaign.judge("again", path)
    elif chaos.can_isolate():
        compile_programs(campaign.build, campaign.out / "programs")
        campaign.run(options.only, options.seed, until, options.parallel)
        shutil.rmtree(campaign.out / "programs")
    else:
        parser.error("this needs root, nft, ip and loop devices")
    if out.exists() and not any(out.iterdir()):
        out.rmdir()
    return campaign.conclude()


if __name__ == "__main__":
    sys.exit(main())
