"""One run, inside namespaces of its own. Usage: play.py BUILD PROGRAMS LOGS PLAN SEED SECONDS"""

import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, Stuck
from machine import Site, shell
from plans import PLANS
from record import Record
from run import expect_no_crash, keep_evidence
from stage import Scenario, Stage
from users import Users


def keep_runs(cluster: Cluster) -> None:
    """Adds each run of a task as its job, salt, machine, start and last sign of life."""
    path, runs = cluster.site.scratch / "trail.runs", {}
    for line in path.read_text().splitlines() if path.exists() else []:
        tag, salt, machine, *times = line.split()
        began, seen = (int(each) / 1e9 - cluster.record.origin for each in times)
        runs[tag, int(salt), machine, began] = seen
    cluster.record.add("runs", runs=[[*run, seen] for run, seen in runs.items()], origin=cluster.record.origin)


def play(site: Site, programs: Path, name: str, seed: int, seconds: float) -> None:
    plan = PLANS[name]
    shape = Scenario(plan.prepare, plan.machines, True, plan.fixed).shape(seed)
    cluster = Cluster(site, Record(site.logs / "record.jsonl"), shape)
    stage, users = Stage(cluster, seed), Users(cluster, programs, seed, plan.diet)
    try:
        cluster.found()
        plan.prepare(stage)
        until = time.monotonic() + seconds
        with users.at_work(plan.clients):
            while time.monotonic() < until:
                stage.rng.choice(plan.episodes)(stage)
        cluster.settle()
        users.take_stock()
        expect_no_crash(cluster)
    except Stuck:
        print("The cluster is stuck.")
    finally:
        cluster.stop()
        keep_runs(cluster)
        keep_evidence(cluster)


def main(build: str, programs: str, logs: str, name: str, seed: str, seconds: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("the run took too long"))
    (scratch := Path(logs, "disks")).mkdir()
    shell("mount", "-t", "tmpfs", "tmpfs", scratch)
    play(Site(Path(build), Path(logs), scratch, isolated=True), Path(programs), name, int(seed), float(seconds))


if __name__ == "__main__":
    main(*sys.argv[1:])
