"""Scenarios for G9: messages and emitted files."""

import time

from clients import load
from giving_way_scenarios import drain_and_strike
from stage import Stage, scenario


def strike_talks(stage: Stage, episodes: int) -> None:
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults
    with load(cluster, stage.seed, clients=0, talkers=3):
        for _ in range(episodes):
            time.sleep(rng.uniform(0.5, 2))
            kind = rng.random()
            if kind < 0.25:
                cluster.settle()
                stage.inject(faults.empty_disk if faults.empty_disk in faults.destructive() else faults.power_loss,
                             stage.target())
            elif kind < 0.4 and len(stage.machines) > 3:
                drain_and_strike(stage)
            else:
                stage.inject(rng.choice(faults.harmless()), stage.target())
            time.sleep(rng.choice([0.1, 0.8, 3]))
            cluster.heal()


@scenario(1, 2, 3, 3, 4, 4, 5)
def play_talks(stage: Stage) -> None:
    """Clients send messages and follow the files that answer them, while machines fail, drain and lose their disks."""
    strike_talks(stage, 8)


@scenario(3, 4, nodes=1)
def play_talks_briefly(stage: Stage) -> None:
    """The same, with three faults."""
    strike_talks(stage, 3)
