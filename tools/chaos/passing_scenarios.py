"""Scenarios for G8: a fault that passes fails no job, and one half-broken machine stalls no other."""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from clients import Client
from faults import Fault
from machine import Machine
from spread_scenarios import harass
from stage import Stage, scenario

REPLACEMENT_SECONDS = 30  # the most that docs/cluster/operations.md gives for leaving a machine out
JOB_SECONDS = 15


@contextlib.contextmanager
def in_time(stage: Stage, what: str, seconds: float) -> Iterator[None]:
    began = time.monotonic()
    yield
    took = time.monotonic() - began
    stage.expect("G8.in-time", took <= seconds, f"{what} took {took:.0f} s, and may take {seconds}")


def half_break(stage: Stage, fault: Fault) -> None:
    """An odd seed strikes the coordinator. A running job and a new one must end while the fault lasts."""
    name = stage.start(stage.job(rounds=120, width=8, nap_ms=10))
    coordinator = stage.cluster.coordinator()
    others = [machine for machine in stage.machines if machine is not coordinator]
    victim = coordinator if stage.seed % 2 else stage.rng.choice(others)
    stage.client = Client(stage.cluster, next(machine for machine in others if machine is not victim))
    stage.inject(fault, victim)
    with in_time(stage, "the running job", REPLACEMENT_SECONDS + JOB_SECONDS):
        stage.finish(name, "G8.advances")
    job = stage.job("scan", 10, input_bytes=1 << 20)
    stage.client.announce(job)
    with in_time(stage, "a new job", REPLACEMENT_SECONDS):
        name = stage.client.offer(job)
        if stage.expect("G8.advances", bool(name), "a new job was not accepted within the default timeout"):
            stage.finish(name, "G8.advances")


@scenario(3, 4, 5, needs_root=True, disks_can_hang=True)
def play_hung_disk(stage: Stage) -> None:
    """One machine's disk takes no write, and gives no error."""
    half_break(stage, stage.faults.hang_disk)


@scenario(3, 4, 5, needs_root=True)
def play_read_only_disk(stage: Stage) -> None:
    """One machine's disk turns read-only."""
    half_break(stage, stage.faults.read_only_disk)


@scenario(3, 4, 5, needs_root=True)
def play_small_packets_only(stage: Stage) -> None:
    """One machine gets no large packet from the others."""
    half_break(stage, stage.faults.drop_large_packets)


@scenario(3, 4, 5, needs_root=True)
def play_no_new_connections(stage: Stage) -> None:
    """One machine keeps its connections, and takes no new one."""
    half_break(stage, stage.faults.refuse_new_connections)


@scenario(3, 4, 5, needs_root=True)
def play_lossy_card(stage: Stage) -> None:
    """One machine loses 40% of its packets."""
    half_break(stage, stage.faults.lose_many_packets)


@scenario(3, 4, 5, needs_root=True)
def play_thin_link(stage: Stage) -> None:
    """One machine sends only a megabit a second."""
    half_break(stage, stage.faults.choke)


@scenario(3, 4, 5)
def play_fitful_machine(stage: Stage) -> None:
    """One machine runs for 30 ms in each second, which is just enough to stay in touch."""
    mended = threading.Event()

    def run_in_fits(machine: Machine) -> None:
        while not mended.wait(0.03):
            pids = machine.pids()
            machine.send(pids, signal.SIGSTOP)
            time.sleep(1)
            machine.send(pids, signal.SIGCONT)

    with ThreadPoolExecutor(1) as pool:

        def make_fitful(machine: Machine) -> None:
            pool.submit(run_in_fits, machine)

        try:
            half_break(stage, make_fitful)
        finally:
            mended.set()


@scenario(2, 3, 4, nodes=1, memory="128M")
def play_away_when_full(stage: Stage) -> None:
    """Live data fills 55 to 75% of all memory, so the survivors cannot hold it. Machines leave and return."""
    faults = stage.faults
    mebibytes = len(stage.machines) * 128 * stage.rng.choice([55, 65, 75]) // 100
    name = stage.client.submit(stage.job("hoard", 400, width=mebibytes), checkpoint_ms=stage.rng.choice([0, 500]))
    kinds: list[Fault] = [faults.pause_machine, faults.pause_machine, faults.power_loss, faults.kill_node]
    for _ in range(2):
        stage.reaches(name, "checkpoints", stage.client.look(name).get("checkpoints", 0) + 1)
        stage.inject(stage.rng.choice(kinds), stage.target())
        time.sleep(stage.rng.choice([3, 6]))
        stage.cluster.heal()
    stage.finish(name, "G8.advances")


@scenario(4, 5, nodes=1, memory="128M")
def play_lost_when_half_full(stage: Stage) -> None:
    """A machine stays away. Its part fits on the survivors together, but on no one of them."""
    name = stage.start(stage.job("hoard", 300, width=len(stage.machines) * 68))
    stage.inject(stage.faults.power_loss, stage.target())
    stage.finish(name, "G8.advances")


@scenario(1, 2, 3, memory="256M")
def play_long_coroutine(stage: Stage) -> None:
    """A coroutine awaits more than the budget through helpers, and is restored again and again."""
    faults = stage.faults
    kinds: list[Fault] = [faults.kill_node, faults.kill_node, faults.kill_machine, faults.pause_machine]

    def strike_later(machine: Machine) -> None:
        time.sleep(stage.rng.uniform(0, 2))
        stage.rng.choice(kinds)(machine)

    words = stage.rng.choice([1 << 6, 1 << 15, 1 << 16])
    harass(stage, stage.job("saga", 1200, width=words, nap_ms=2), [strike_later], 6)
