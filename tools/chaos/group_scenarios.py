"""Scenarios for jobs of many systems, which run as groups."""

import time

from checker import ENDED
from cluster import eventually
from faults import Fault
from jobs import Job
from spread_scenarios import hlu_job
from stage import Stage, scenario


def strike_until_done(stage: Stage, job: Job, most: int) -> None:
    faults, rng = stage.faults, stage.rng
    kinds: list[Fault] = [faults.kill_node, faults.kill_machine, faults.kill_keeper] * 2
    kinds += [faults.pause_machine, faults.pause_node, faults.power_loss]
    kinds += [faults.isolate, faults.break_link] if stage.cluster.site.isolated else []
    name = stage.client.submit(job, checkpoint_ms=rng.choice([0, 50, 300, 1000]))
    for _ in range(most):
        time.sleep(rng.uniform(0, 2))
        if stage.client.look(name).get("state") in ENDED:
            break
        stage.inject(rng.choice(kinds), stage.target())
        time.sleep(rng.choice([0, 0.3, 1, 4]))
        stage.cluster.heal()
        stage.cluster.settle()
    stage.finish(name)

    def left_over() -> list[str]:
        patterns = ("checkpoints/*%*", "work/*.bundles", "work/*.offered")
        return [str(path) for machine in stage.machines for each in patterns for path in machine.folder.glob(each)]

    stage.expect("no-pile", eventually(lambda: not left_over()), left_over()[:5])


@scenario(2, 3, 4, 5, 6)
def play_groups(stage: Stage) -> None:
    """Systems of one machine or several read the clock, while machines fail in every way."""
    width = stage.rng.choice([2, 2, 3, 7, 20])
    strike_until_done(stage, stage.job("systems", 3000 // max(width, 4), width=width, nap_ms=10), 6)


@scenario(4, nodes=1)
def play_groups_briefly(stage: Stage) -> None:
    """The same, with a short job and two faults."""
    strike_until_done(stage, stage.job("systems", 300, width=stage.rng.choice([2, 5]), nap_ms=10), 2)


@scenario(4, 5, 6, nodes=1, workers=1)
def play_group_systems(stage: Stage) -> None:
    """The same faults, under H-LU systems."""
    options = stage.rng.choice(["--unknowns 2048 --systems 40", "--unknowns 8192 --systems 2"])
    strike_until_done(stage, hlu_job(stage, options), 6)
