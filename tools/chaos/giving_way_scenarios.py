"""Scenarios for G8 under the recorded load: a kill at any step of a drain, a hold or a preemption costs only time."""

import signal
import time

from clients import load
from cluster import eventually
from stage import Stage, scenario


def strike_within(stage: Stage, seconds: float) -> None:
    """Most steps are over soon, so early moments are drawn more often."""
    faults = stage.faults
    time.sleep(seconds * stage.rng.random() ** 2)
    kills = [faults.kill_node, faults.kill_keeper, faults.kill_etcd, faults.power_loss]
    stage.inject(stage.rng.choice(kills), stage.target())


def drain_and_strike(stage: Stage) -> None:
    leavers = stage.rng.sample(stage.machines, len(stage.machines) // stage.rng.choice([1, 2, 2, 3]))
    keepers = {machine: machine.keeper for machine in leavers if machine.keeper}
    stage.cluster.record.add("notice", machines=[machine.name for machine in leavers])
    for keeper in keepers.values():
        keeper.send_signal(signal.SIGTERM)
    strike_within(stage, 4)
    for machine in stage.machines:
        if not machine.keeper:
            stage.cluster.restart(machine)
    stopped = eventually(lambda: all(keeper.poll() in (0, -signal.SIGKILL) for keeper in keepers.values()))
    stage.expect("G6.advances", stopped, "a keeper did not stop cleanly after its notice")
    for machine, keeper in keepers.items():
        if machine.keeper is keeper:
            machine.kill_keeper()


@scenario(4, 5, 6)
def play_notice(stage: Stage) -> None:
    """Some machines or all get SIGTERM, something is killed while they drain, and they return."""
    with load(stage.cluster, stage.seed, clients=1):
        name = stage.start(stage.job())
        drain_and_strike(stage)
        stage.cluster.heal()
    stage.finish(name)


@scenario(3, 4)
def play_hold(stage: Stage) -> None:
    """Something is killed while a job is being held, and again while it is being resumed."""
    with load(stage.cluster, stage.seed, clients=1):
        name = stage.start(stage.job())
        for verb in ("hold", "resume"):

            def is_obeyed(verb: str = verb) -> bool:
                answer = stage.cluster.troth(verb, name)
                return answer.returncode == 0 or "has ended" in answer.stderr

            stage.cluster.troth(verb, name, seconds=stage.rng.uniform(0.02, 0.2))
            strike_within(stage, 0.3)
            stage.cluster.heal()
            stage.expect("G6.advances", eventually(is_obeyed), f"troth {verb} never succeeded")
    stage.finish(name)


@scenario(3, 4, 5)
def play_preemption(stage: Stage) -> None:
    """Something is killed while a job gives way to an urgent one."""
    with load(stage.cluster, stage.seed, clients=1):
        name = stage.start(stage.job(rounds=300))
        for priority in (1, 2):
            urgent, most = stage.job(rounds=20), stage.rng.randint(1, len(stage.machines))
            options = (f"--id=job-{urgent.seed}", f"--priority={priority}", f"--machines=1:{most}")
            stage.client.announce(urgent)
            eventually(lambda: bool(stage.client.offer(urgent, *options)))
            strike_within(stage, 0.6)
            stage.cluster.heal()
            stage.finish(f"job-{urgent.seed}")
    stage.finish(name)
