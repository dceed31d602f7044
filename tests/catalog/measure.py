"""Prints the catalog's times, for calls, faults or elections. CATALOG_MACHINE names the program to run."""

import json
import signal
import ssl
import statistics
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import ClusterTest, Machine, Status


@contextmanager
def scratch_cluster() -> Iterator[ClusterTest]:
    cluster = ClusterTest()
    cluster.setUp()
    try:
        yield cluster
    finally:
        cluster.doCleanups()


def timed(action: Callable[..., object], *arguments: object) -> float:
    began = time.monotonic()
    action(*arguments)
    return time.monotonic() - began


def report(name: str, seconds: list[float]) -> None:
    low, middle, high = (1000 * pick(seconds) for pick in (min, statistics.median, max))
    print(f"{name}: {middle:.1f} ms ({low:.1f} to {high:.1f}, {len(seconds)} runs)", flush=True)


def etcd_status(machine: Machine) -> Any:
    flags = Path(f"/proc/{machine.etcd_pids()[0]}/cmdline").read_text().split("\0")
    url = next(flag for flag in flags if flag.startswith("--listen-client-urls=")).partition("=")[2]
    credentials = Path(machine.options["credentials"])
    context = ssl.create_default_context(cafile=credentials / "authority.pem")
    context.load_cert_chain(credentials / "member.pem", credentials / "member.key")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(f"{url}/v3/maintenance/status", b"{}") as answer:
        return json.load(answer)


def leads(machine: Machine) -> bool:
    status = etcd_status(machine)
    return bool(status["leader"] == status["header"]["member_id"])


def write_once(machine: Machine) -> None:
    assert machine.commit({}, {"job 1": ""}, 30)["status"] == Status.OK


def measure_calls() -> None:
    for count in (1, 2, 3, 5):
        starts = []
        for _ in range(5):
            with scratch_cluster() as cluster:
                starts.append(timed(cluster.start_cluster, count))
                reads = [timed(cluster.machines[-1].keys) for _ in range(100)]
                writes = [timed(write_once, cluster.machines[-1]) for _ in range(100)]
        for name, seconds in (("start", starts), ("read", reads), ("commit", writes)):
            report(f"{name}, {count} machines", seconds)


def measure_faults() -> None:
    for count, fault in ((3, signal.SIGKILL), (3, signal.SIGSTOP), (5, signal.SIGKILL)):
        stalls = []
        for _ in range(10):
            with scratch_cluster() as cluster:
                machines = cluster.start_cluster(count)
                time.sleep(0.5)
                leader = next(filter(leads, machines))
                leader.send(fault)
                stalls.append(timed(write_once, machines[machines.index(leader) - 1]))
        report(f"{fault.name} of the leader of {count}", stalls)
    with scratch_cluster() as cluster:
        machines = cluster.start_cluster(3)
        rebuilds = []
        for _ in range(5):
            time.sleep(0.5)
            cluster.kill_all()
            for machine in machines:
                machine.start("resume")
            rebuilds.append(timed(write_once, machines[0]))
        report("restart of all 3", rebuilds)


def measure_elections() -> None:
    """Silences the leader for a moment, as a spike in the network or a loaded machine would."""
    with scratch_cluster() as cluster:
        machines = cluster.start_cluster(5)
        time.sleep(1)
        for seconds in (0.1, 0.3, 0.5):
            leader = next(filter(leads, machines))
            before = int(etcd_status(leader)["raftTerm"])
            for _ in range(20):
                leader.send(signal.SIGSTOP)
                time.sleep(seconds)
                leader.send(signal.SIGCONT)
                write_once(machines[1])
                time.sleep(0.1)
            print(f"20 silences of {seconds} s: {int(etcd_status(leader)['raftTerm']) - before} elections")


if __name__ == "__main__":
    {"calls": measure_calls, "faults": measure_faults, "elections": measure_elections}[sys.argv[1]]()
