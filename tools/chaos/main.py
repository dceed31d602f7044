"""Runs jobs on real clusters under faults drawn from a seed, and checks what the clients saw."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import record
from checker import Verdict, check
from scenarios import SCENARIOS

NAMESPACES = ["unshare", "--net", "--pid", "--mount", "--mount-proc", "--fork", "--kill-child"]
RUN_LIMIT_SECONDS = 900
UNNAMED = ("random", "hundred", "many")


def can_isolate() -> bool:
    tools = all(shutil.which(tool) for tool in ("unshare", "nsenter", "ip", "tc", "nft", "mkfs.ext4"))
    return (
        tools
        and all(os.access(device, os.W_OK) for device in ("/dev/loop-control", "/dev/fuse"))
        and subprocess.run([*NAMESPACES, "true"], stderr=subprocess.DEVNULL).returncode == 0
    )


def parse_runs(words: list[str]) -> list[tuple[str, int]]:
    runs = []
    for word in words:
        name, _, seeds = word.partition(":")
        first, _, last = (seeds or "1").partition("-")
        if name != "named" and name not in SCENARIOS:
            raise ValueError(f"there is no scenario '{name}'; --list shows them")
        names = [each for each in SCENARIOS if each not in UNNAMED] if name == "named" else [name]
        runs += [(each, seed) for seed in range(int(first), int(last or first) + 1) for each in names]
    return list(dict.fromkeys(runs))


def print_violations(verdict: Verdict) -> None:
    for promise, detail in verdict.violations[:8]:
        print(f"  {promise}: {detail[:600]}")


def features(events: list[record.Json]) -> Counter[str]:
    """How many drains there were, and how many jobs did each thing that no client can ask for."""
    used = Counter(drains=sum(event["kind"] == "notice" for event in events))
    for end in {event["job"]: event for event in events if event.get("history")}.values():
        used["evicted"] += bool(end["evicted_bytes"])
        used["began from a young cut"] += any("young_cut" in attempt for attempt in end["history"])
        used["had groups"] += bool(end["groups"])
        used["had segments"] += bool(end["segments"])
        used["gave way"] += any("gives way" in (attempt["ended_because"] or "") for attempt in end["history"])
    return used


class Campaign:
    def __init__(self, build: Path, out: Path, isolated: bool, keep: bool) -> None:
        self.build, self.out, self.isolated, self.keep = build, out, isolated, keep
        self.checks: Counter[str] = Counter()
        self.broken: Counter[str] = Counter()
        self.faults: Counter[str] = Counter()
        self.passed = self.failed = 0

    def play(self, name: str, seed: int) -> tuple[Path, float]:
        logs = self.out / f"{name}-{seed}"
        shutil.rmtree(logs, ignore_errors=True)
        logs.mkdir(parents=True)
        command = ["timeout", "--foreground", "--kill-after=30", str(RUN_LIMIT_SECONDS), sys.executable, "-B"]
        command += [str(Path(__file__).with_name("run.py")), str(self.build), str(logs), name, str(seed)]
        command = [*NAMESPACES, *command, "isolated"] if self.isolated else [*command, "plain"]
        began = time.monotonic()
        with (logs / "run.log").open("w") as log:
            subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return logs, time.monotonic() - began

    def judge(self, run: str, logs: Path, seconds: float) -> None:
        path = logs / "record.jsonl"
        events = record.load(path) if path.exists() else []
        verdict = check(events)
        faults = [event["name"] for event in events if event["kind"] == "fault"]
        accepted = len({event["job"] for event in events if event["kind"] == "accepted"})
        reports = [event for event in events if event["kind"] == "report"]
        restarted = len({report["job"] for report in reports if (report["attempts"] or 0) > 1})
        self.checks += verdict.checks
        self.faults.update(faults)
        self.broken.update({promise for promise, _ in verdict.violations})
        outcome = "FAIL" if verdict.violations else "ok  "
        counts = f"{len(faults)} faults, {accepted} jobs, {restarted} of them restarted"
        if verdict.steps:
            counts += f", {verdict.kept_steps} of {verdict.steps} steps kept from after a checkpoint"
        print(f"{outcome} {run}: {seconds:.0f} s, {counts}", flush=True)
        with (self.out / "tally.jsonl").open("a") as tally:
            line = {
                "run": run,
                "jobs": accepted,
                "restarted": restarted,
                "faults": faults,
                "requests": Counter(event["verb"] for event in events if event["kind"] == "request"),
                "features": features(events),
                "checks": verdict.checks,
                "steps": verdict.steps,
                "kept_steps": verdict.kept_steps,
            }
            print(json.dumps(line | {"violations": verdict.violations}), file=tally)
        if verdict.violations:
            self.failed += 1
            print_violations(verdict)
            print(
                f"{(logs / 'run.log').read_text()[-1500:]}  logs: {logs}\n  again: troth-chaos {run}",
                flush=True,
            )
        else:
            self.passed += 1
            if not self.keep:
                shutil.rmtree(logs)

    def run(self, runs: list[tuple[str, int]], parallel: int) -> int:
        possible = [(name, seed) for name, seed in runs if self.isolated or not SCENARIOS[name].needs_root]
        pool = ThreadPoolExecutor(parallel)
        try:
            playing = {pool.submit(self.play, name, seed): f"{name}:{seed}" for name, seed in possible}
            for played in as_completed(playing):
                self.judge(playing[played], *played.result())
        finally:
            pool.shutdown(cancel_futures=True)
        print(f"\n{'PROMISE':16}{'CHECKS':>10}{'FAILED RUNS':>13}")
        for promise, count in sorted(self.checks.items()):
            print(f"{promise:16}{count:10}{self.broken[promise]:13}")
        print("faults:", ", ".join(f"{name} {count}" for name, count in sorted(self.faults.items())))
        print(f"{self.passed} passed, {self.failed} failed, {len(runs) - len(possible)} skipped")
        return 1 if self.failed else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="troth-chaos", description=__doc__)
    parser.add_argument(
        "runs",
        nargs="*",
        default=["named", "random:1-24"],
        metavar="SCENARIO[:SEED[-SEED]]",
        help="`named` stands for every scenario but `random`, `hundred` and `many`; "
        "the default is `named random:1-24`",
    )
    parser.add_argument("--build", type=Path, default=Path("build"), help="the build folder to test")
    parser.add_argument(
        "--parallel", type=int, default=max(2, len(os.sched_getaffinity(0)) // 3), metavar="RUNS"
    )
    parser.add_argument(
        "--out", type=Path, help="where the logs of failed runs stay; a new folder by default"
    )
    parser.add_argument("--keep", action="store_true", help="keep the logs of runs that pass too")
    parser.add_argument(
        "--plain", action="store_true", help="use no namespaces or disk images, as without root"
    )
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only judge this record.jsonl")
    parser.add_argument("--list", action="store_true", help="list the scenarios")
    options = parser.parse_args()
    if options.list:
        for name, scenario in SCENARIOS.items():
            print(f"{name:25}{scenario.play.__doc__}")
        return 0
    try:
        runs = parse_runs(options.runs)
        verdict = check(record.load(options.check)) if options.check else None
    except (ValueError, OSError) as error:
        parser.error(str(error))
    if verdict:
        print_violations(verdict)
        print(f"{verdict.checks.total()} checks, {len(verdict.violations)} violations")
        return 1 if verdict.violations else 0
    isolated = not options.plain and can_isolate()
    if not isolated:
        print("No network faults, full disks or lost writes: they need root, nft, ip, FUSE and loop devices.")
    out = options.out or Path(tempfile.mkdtemp(prefix="troth-chaos-"))
    campaign = Campaign(options.build.resolve(), out.resolve(), isolated, options.keep)
    code = campaign.run(runs, options.parallel)
    if code == 0 and not options.out and not options.keep:
        shutil.rmtree(out)
    return code


if __name__ == "__main__":
    sys.exit(main())
