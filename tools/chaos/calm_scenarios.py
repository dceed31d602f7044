"""Scenarios that count the work that is done twice: with no failure, or with one."""

import random
import time

import jobs
from clients import let_jobs_end, load
from cluster import eventually
from jobs import Job
from leaving_scenarios import await_departure, give_notice
from stage import Stage, scenario


def sound_job(rng: random.Random) -> Job:
    if rng.random() < 0.4:
        return Job("systems", rng.getrandbits(48), rng.randint(30, 200), rng.randint(2, 6), 10)
    return next(job for job in iter(lambda: jobs.random_job(rng), None) if job.kind == "graph")


@scenario(3, 4, 5)
def play_calm(stage: Stage) -> None:
    """Jobs with priorities, ranges of machines, groups and holds compete, while machines drain and return."""
    cluster = stage.cluster
    with load(cluster, stage.seed, clients=4, draw=sound_job, talkers=0, competing=True):
        for _ in range(stage.rng.choice([0, 2])):
            time.sleep(4)
            await_departure(stage, give_notice(stage, [stage.target()]))
            cluster.heal()
            cluster.settle()
        time.sleep(15)
    stage.expect("G2.ends", eventually(lambda: let_jobs_end(cluster)), "a job has not ended")
    cluster.record.add("calm")


@scenario(4, 5, nodes=1)
def play_groups_beside_a_loss(stage: Stage) -> None:
    """A machine with neither the root nor the coordinator is lost. Only the groups that ran on it repeat work."""
    cluster, job = stage.cluster, stage.job("systems", 600, width=len(stage.machines), nap_ms=10)
    name = stage.client.submit(job)
    eventually(lambda: len({step["lane"] for step in cluster.trail() if step["step"] > 50}) == job.width)
    spared = {cluster.coordinator().name, *(step["machine"] for step in cluster.trail() if step["lane"] == job.width)}
    victim = stage.rng.choice([machine for machine in stage.machines if machine.name not in spared])
    stage.inject(stage.rng.choice([stage.faults.kill_machine, stage.faults.pause_machine]), victim)
    stage.finish(name)
    for lane in range(job.width):
        steps = [step for step in cluster.trail() if step["lane"] == lane]
        if all(step["machine"] != victim.name for step in steps):
            stage.expect("groups.alone", len(steps) == job.rounds, f"group {lane} took {len(steps)} steps")
