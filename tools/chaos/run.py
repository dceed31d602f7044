"""One run: a scenario on a new cluster. Usage: run.py BUILD LOGS SCENARIO SEED isolated|plain"""

import re
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from clients import take_stock
from cluster import Cluster, Stuck
from machine import Site, shell
from record import Record
from scenarios import SCENARIOS
from stage import Stage

FAULT_SIGNAL = re.compile(r"\bsignal (4|6|7|8|11)\b")


def keep_evidence(cluster: Cluster) -> None:
    """Moves the shim's list of syncs and the tasks' trail into the record, and saves what the disks said."""
    record, syncs = cluster.record, cluster.site.scratch / "syncs"
    for line in syncs.read_text().splitlines() if syncs.exists() else []:
        nanoseconds, what, size, name = line.split(" ", 3)
        record.add(f"{what} synced", when=int(nanoseconds) / 1e9 - record.origin, size=int(size), path=name)
    record.add("trail", steps=cluster.trail())
    for machine in cluster.machines:
        saved = cluster.site.logs / machine.name
        saved.mkdir()
        (saved / "files").write_text(
            "".join(f"{path.stat().st_size} {path}\n" for path in machine.files("."))
        )
        for path in machine.files("."):
            if path.suffix == ".log" or path.name in ("records", "peers", "keeper.json"):
                shutil.copy(path, saved / "-".join(path.relative_to(machine.folder).parts))


def expect_no_crash(cluster: Cluster) -> None:
    """A restart hides a node's crash from the client, so the keepers' logs are read."""
    lines = [
        line
        for machine in cluster.machines
        for line in (cluster.site.logs / f"{machine.name}.log").read_text(errors="replace").splitlines()
    ]
    crashes = [line for line in lines if FAULT_SIGNAL.search(line) and "always_crashes" not in line]
    cluster.record.expect("nodes.stay", not crashes, crashes[:3])


def play(site: Site, name: str, seed: int) -> None:
    scenario = SCENARIOS[name]
    cluster = Cluster(site, Record(site.logs / "record.jsonl"), scenario.shape(seed))
    try:
        cluster.found()
        scenario.play(Stage(cluster, seed))
        take_stock(cluster)
        expect_no_crash(cluster)
    except Stuck:
        print("The cluster is stuck.")
    finally:
        cluster.stop()
        keep_evidence(cluster)


def main(build: str, logs: str, name: str, seed: str, mode: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("the run took too long"))
    if mode == "isolated":
        # The mounts and processes end with this process's namespaces.
        scratch = Path(logs, "disks")
        scratch.mkdir()
        shell("mount", "-t", "tmpfs", "tmpfs", scratch)
        play(Site(Path(build), Path(logs), scratch, isolated=True), name, int(seed))
    else:
        with tempfile.TemporaryDirectory(prefix="troth-chaos-") as folder:
            play(Site(Path(build), Path(logs), Path(folder), isolated=False), name, int(seed))


if __name__ == "__main__":
    main(*sys.argv[1:])
