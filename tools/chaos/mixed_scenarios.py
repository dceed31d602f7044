"""Scenarios that draw many faults from the seed."""

import time

from checker import ENDED
from clients import load
from faults import Fault
from jobs import Job
from stage import Stage, scenario


@scenario(1, 2, 3, 3, 3, 4, 4, 5, 6)
def play_random(stage: Stage) -> None:
    """Four episodes of up to three overlapping faults, under three clients."""
    rng, cluster, faults, target = stage.rng, stage.cluster, stage.faults, stage.target
    with load(cluster, stage.seed):
        time.sleep(1)
        for _ in range(4):
            if rng.random() < 0.3:
                cluster.settle()
                fault, victim = rng.choice(faults.destructive()), target()
                if fault == faults.old_disk:
                    victim.remember_disk()
                    time.sleep(rng.uniform(1, 3))
                stage.inject(fault, victim)
            else:
                stage.inject(rng.choice(faults.harmless()), target())
            for _ in range(rng.choice([0, 0, 1, 1, 2])):
                time.sleep(rng.choice([0.02, 0.1, 0.5, 2.5]) * rng.uniform(0.5, 1.5))
                stage.inject(rng.choice(faults.harmless()), target())
            time.sleep(rng.choice([0.1, 0.8, 2, 4, 5]))
            cluster.heal()
            time.sleep(rng.choice([0.2, 1, 2, 3]))


@scenario(2, 3, 3, 4, 5, 6)
def play_churn(stage: Stage) -> None:
    """One disk goes back, and then machines die and return faster than the catalog can replace them."""
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults
    kills: list[Fault] = [
        faults.kill_keeper,
        faults.kill_etcd,
        faults.kill_machine,
        faults.power_loss,
        faults.power_loss,
    ]
    kills += [faults.power_loss_everywhere, faults.pause_machine]
    with load(cluster, stage.seed):
        victim = stage.target()
        victim.remember_disk()
        time.sleep(2)
        stage.inject(rng.choice([faults.old_disk, faults.empty_disk, faults.power_loss]), victim)
        for _ in range(14):
            time.sleep(rng.choice([0.05, 0.3, 1]) * rng.random())
            if rng.random() < 0.8:
                cluster.heal()
            time.sleep(rng.choice([0.1, 0.5, 1.5, 4]) * rng.random())
            stage.inject(rng.choice(kills), stage.target())


@scenario(1, 2, 3, 4)
def play_storm(stage: Stage) -> None:
    """Jobs that never sleep are cut every few milliseconds, and restored from many of those cuts."""
    storm(stage, stage.job(rounds=500, width=24, nap_ms=0), stage.job("clock", 2000, nap_ms=0), stage.job("hlu"))


@scenario(1, 2, 3, 4)
def play_bulky_storm(stage: Stage) -> None:
    """The same, with updates in place, shared buffers and helpers that await."""
    storm(
        stage,
        stage.job("in-place", 600, nap_ms=0),
        stage.job("sharers", 300, nap_ms=0),
        stage.job("saga", 800, width=512, nap_ms=0),
    )


@scenario(1, 2, 3, nodes=1, memory="32M")
def play_bulky_storm_in_tight_memory(stage: Stage) -> None:
    """The same, where histories and checkpoints compete with values for the budget."""
    storm(
        stage,
        stage.job("sharers", 300, nap_ms=0),
        stage.job("saga", 600, width=1 << 16, nap_ms=0),
        stage.job("hoard", 1500, width=6 * len(stage.machines), nap_ms=0),
    )


@scenario(20, nodes=1, workers=1)
def play_bulky_storm_on_many(stage: Stage) -> None:
    """The same on twenty machines, which relay shared buffers."""
    storm(stage, stage.job("sharers", 40, width=40, nap_ms=0), stage.job("in-place", 40, width=20, nap_ms=0))


def storm(stage: Stage, *jobs: Job) -> None:
    for job in jobs:
        name = stage.client.submit(job, checkpoint_ms=stage.rng.choice([1, 5, 20]))
        for _ in range(25):
            report = stage.client.look(name)
            if report.get("state") in ENDED:
                break
            stage.reaches(name, "checkpoints", report.get("checkpoints", 0) + 1)
            stage.inject(stage.faults.kill_node, stage.any_machine())
        stage.finish(name)


@scenario(2, 3, memory="96M")
def play_storm_in_tight_memory(stage: Stage) -> None:
    """The same, near the memory budget."""
    play_storm.play(stage)


@scenario(1, 2, 3)
def play_growth(stage: Stage) -> None:
    """Machines join under load, so the catalog moves, and a fault follows each."""
    with load(stage.cluster, stage.seed):
        for _ in range(3):
            time.sleep(1)
            stage.cluster.add_machine()
            time.sleep(stage.rng.choice([0.1, 0.5, 2]) * stage.rng.random())
            stage.inject(stage.rng.choice(stage.faults.harmless()), stage.target())
            time.sleep(stage.rng.uniform(0, 2))
            stage.cluster.heal()
            stage.cluster.settle()
            stage.cluster.note_size()


@scenario(20, nodes=1, workers=1)
def play_large(stage: Stage) -> None:
    """Twenty machines relay hot values, and lose a tenth at once, three times, relaying keepers first."""
    cluster, faults = stage.cluster, stage.faults
    name = stage.start(stage.job(rounds=150, width=40, nap_ms=5))
    for _ in range(3):
        relays = {machine["parent"] for machine in cluster.latest["machines"]}
        order = stage.rng.sample(stage.machines, len(stage.machines))
        for machine in sorted(order, key=lambda machine: machine.name not in relays)[:2]:
            stage.inject(
                stage.rng.choice([faults.kill_machine, faults.power_loss, faults.pause_machine]), machine
            )
        stage.client.wait(name, stage.rng.uniform(1, 6))
        cluster.heal()
        cluster.settle()
    stage.finish(name)
