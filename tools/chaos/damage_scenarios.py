"""Scenarios for bytes that change in transit or on a disk, with nothing to show it but their checksums."""

import contextlib
import signal
import time
from pathlib import Path
from typing import Iterator

import jobs
from clients import load
from cluster import eventually
from faults import decay
from machine import Machine
from stage import Stage, scenario


@contextlib.contextmanager
def at_rest(stage: Stage, fault: str, machine: Machine) -> Iterator[None]:
    stage.cluster.record.add("fault", name=fault, machine=machine.name)
    machine.freeze()
    yield
    machine.thaw()


def stored(machine: Machine, size: int) -> list[Path]:
    """Its kept and cached files of that size."""
    found = []
    for path in machine.files("kept") + machine.files("cache"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size == size:
                found.append(path)
    return found


@scenario(2, 3, 4, needs_root=True)
def play_garbled(stage: Stage) -> None:
    """Cards change bytes of values, programs, inputs, checkpoint copies, results and the catalog's traffic."""
    victims = stage.machines if stage.seed % 2 else [stage.target()]
    for machine in victims:
        stage.inject(stage.faults.garble_packets, machine)
    for job in (
        stage.job("sharers", 60, nap_ms=2),
        stage.job("scan", 40, input_bytes=6 << 20),
        stage.job(rounds=80, width=12, nap_ms=2),
    ):
        name = stage.start(job)
        stage.inject(stage.faults.kill_node, stage.any_machine())
        stage.client.fetch(stage.finish(name, "G8.advances"))
        if not any(machine.counted_packets() for machine in victims):
            stage.expect("run.complete", job.kind == "sharers", "no packet was changed")
    stage.cluster.record.add("garbled", packets=sum(machine.counted_packets() for machine in victims))


@scenario(2, 3, 4)
def play_input_decays(stage: Stage) -> None:
    """An input decays while it is being read, everywhere but on one of its holders."""
    job = stage.job("scan", 150, nap_ms=30, input_bytes=(5 << 20) + 1)
    name = stage.start(job)
    spared, flips = stage.rng.choice(stage.client.look(name)["input_copies"])["machine"], 0
    for machine in stage.machines:
        if machine.name != spared:
            with at_rest(stage, "decay_input", machine):
                for path in stored(machine, job.input_bytes):
                    flips += decay(path, stage.faults.rng, job.input_data()[-32:])
    stage.expect("run.complete", flips > 0, "no input was changed")
    stage.client.fetch(stage.finish(name))


@scenario(2, 3, 4)
def play_program_decays(stage: Stage) -> None:
    """A constant in one machine's copies of the program decays between attempts, and then between jobs."""
    size = (stage.cluster.site.build / "tests/chaos_job").stat().st_size

    def decay_program(machine: Machine) -> None:
        """The file of a running program cannot be written."""
        with at_rest(stage, "decay_program", machine):
            machine.send(machine.pids("node"), signal.SIGKILL)
            eventually(lambda: not machine.pids("node"), pause=0.05)
            flips = 0
            for path in {path.stat().st_ino: path for path in stored(machine, size)}.values():
                eventually(lambda: is_writable(path), 10, pause=0.05)
                flips += decay(path, stage.faults.rng, jobs.PROGRAM_CONSTANT)
        stage.expect("run.complete", flips > 0, "no program was changed")

    name = stage.start(stage.job("scan", 120, nap_ms=30, input_bytes=9999))
    decay_program(stage.target())
    stage.finish(name)
    stage.cluster.settle()
    name = stage.client.submit(stage.job("scan", 20, input_bytes=9999))
    stage.finish(name)
    decay_program(stage.target())
    stage.finish(stage.client.submit(stage.job("scan", 20, input_bytes=9999)))


def is_writable(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("r+b"):
        return True
    return False


@scenario(1, 2, 3, 4)
def play_checkpoints_decay(stage: Stage) -> None:
    """Checkpoint files and spilled histories decay, on one machine or on all, before each of four restores."""
    for job in (stage.job("saga", 200, width=1 << 16, nap_ms=10), stage.job("sharers", 150, nap_ms=5)):
        name = stage.start(job)
        for _ in range(4):
            for machine in stage.rng.choice([[stage.any_machine()], stage.machines]):
                with at_rest(stage, "decay_checkpoints", machine):
                    for path in machine.files("checkpoints"):
                        if stage.faults.rng.random() < 0.3:
                            decay(path, stage.faults.rng)
            stage.inject(stage.faults.kill_node, stage.any_machine())
            stage.reaches(name, "checkpoints", stage.client.look(name).get("checkpoints", 0) + 3)
        stage.finish(name)


@scenario(2, 3, 3, 5)
def play_catalog_decays(stage: Stage) -> None:
    """A job's result or id decays in one holder's catalog. Then the others, or all, stop and return."""
    cluster, faults = stage.cluster, stage.faults
    for _ in range(3):
        report = stage.finish(stage.client.submit(stage.job(rounds=3)))
        cluster.settle()
        victim, words = stage.rng.choice(cluster.holders()), report[stage.rng.choice(["result", "id"])]
        with at_rest(stage, "decay_catalog", victim):
            flips = sum(decay(path, faults.rng, words.encode()) for path in victim.files("catalog"))
        cluster.record.add("decayed", bits=flips)
        way = stage.rng.choice([faults.pause_keeper, faults.kill_keeper, faults.kill_machine])
        for machine in stage.machines:
            if machine is not victim or way == faults.kill_machine:
                stage.inject(way, machine)
        time.sleep(3)
        cluster.heal()
        cluster.settle()
        stage.client.fetch(stage.finish(report["id"]))


@scenario(2, 3, 3, 4, 5)
def play_bulky(stage: Stage) -> None:
    """Shared buffers, helpers, large inputs and results in pieces, under any fault and an old or empty disk."""
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults
    kinds = faults.harmless() + [faults.kill_node] * 6 + [faults.garble_packets] * 3 * cluster.site.isolated
    with load(cluster, stage.seed, clients=2, draw=jobs.bulky_job):
        victim = stage.target()
        time.sleep(1)
        victim.remember_disk()
        time.sleep(2)
        stage.inject(rng.choice([faults.old_disk, faults.empty_disk]), victim)
        cluster.heal()
        cluster.settle()
        for _ in range(8):
            time.sleep(rng.choice([0.3, 1, 2]))
            stage.inject(rng.choice(kinds), stage.target())
            time.sleep(rng.choice([0.1, 0.8, 3]))
            cluster.heal()


@scenario(3, 4)
def play_second_cluster(stage: Stage) -> None:
    """The first machine returns empty and founds a cluster with the same credentials. Nothing is deleted."""
    cluster, first = stage.cluster, stage.machines[0]
    for _ in range(3):
        stage.finish(stage.client.submit(stage.job(rounds=3)))
    cluster.settle()
    copies = [copy for job in cluster.latest["jobs"] for copy in job["result_copies"]]
    stage.inject(stage.faults.empty_disk, first)
    cluster.start_as_founder(first)
    for machine in stage.machines[1 : 1 + stage.seed % len(stage.machines)]:
        stage.inject(stage.faults.kill_keeper, machine)
        cluster.restart(machine)
    time.sleep(12)
    gone = [copy for copy in copies if copy["machine"] != first.name and not Path(copy["path"]).exists()]
    stage.expect("G7.own-cluster", not gone, f"these were deleted: {gone}")
    stage.inject(stage.faults.empty_disk, first)
