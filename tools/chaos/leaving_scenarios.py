"""Scenarios for G7 and G9: a machine that is let go takes nothing with it, whatever is amiss as it leaves."""

import random
import signal
import time

from cluster import Stuck, eventually
from faults import decay
from jobs import talk_job
from machine import Machine
from stage import Stage, scenario

LONG_GRACE = 600  # so that only the cluster lets a machine go


def keep_some_of_everything(stage: Stage) -> str:
    """Leaves results, messages, emitted files, and a held job with an input. Gives that job's id."""
    for _ in range(3):
        stage.finish(stage.client.submit(stage.job(rounds=3)))
    stage.client.converse(job := talk_job(stage.rng), stage.client.submit(job), stage.rng)
    stage.client.see_through(f"job-{job.seed}")
    held = stage.job(input_bytes=999) if stage.seed % 2 else stage.job("systems", 400, width=3, nap_ms=10)
    name = stage.client.submit(held)
    eventually(lambda: any(step["seed"] == held.seed and step["step"] > 30 for step in stage.cluster.trail()))
    stage.expect("G6.advances", eventually(lambda: stage.client.hold(held, name)), f"{name} cannot be held")
    stage.cluster.settle()
    return name


def resume_with_its_work(stage: Stage, name: str) -> None:
    def places(since: int) -> set[tuple[int, int, int]]:
        return {(step["seed"], step["lane"], step["step"]) for step in stage.cluster.trail()[since:]}

    count, before, shape = len(stage.cluster.trail()), places(0), stage.cluster.shape
    stage.expect("G6.advances", bool(stage.client.see_through(name)), f"{name} did not end")
    again = len(before & places(count))
    stage.expect("keeps-work", again <= shape.machines * shape.nodes * shape.workers, f"{again} tasks ran again")


def give_notice(stage: Stage, leavers: list[Machine]) -> list[Machine]:
    stage.cluster.record.add("notice", machines=[machine.name for machine in leavers])
    for machine in leavers:
        assert machine.keeper
        machine.keeper.send_signal(signal.SIGTERM)
    return leavers


def await_departure(stage: Stage, leavers: list[Machine]) -> None:
    stopped = eventually(lambda: all(machine.keeper and machine.keeper.poll() == 0 for machine in leavers))
    if not stage.expect("G6.advances", stopped, "a keeper did not stop cleanly after its notice"):
        raise Stuck
    for machine in leavers:
        machine.kill_keeper()


def scrap(stage: Stage, leavers: list[Machine]) -> None:
    for machine in leavers:
        machine.replace_disk(old=False)
        stage.machines.remove(machine)
    stage.cluster.note_size()


def retire(stage: Stage, leavers: list[Machine]) -> None:
    names = [machine.name for machine in leavers]
    answer = stage.cluster.troth("retire", *names, "--timeout=150", seconds=160)
    if not stage.expect("retire", answer.returncode == 0, f"{names} were not retired: {answer.stderr[-300:]}"):
        raise Stuck


def send_away(stage: Stage, leavers: list[Machine]) -> None:
    if stage.rng.random() < 0.5:
        retire(stage, leavers)
    else:
        await_departure(stage, give_notice(stage, leavers))
    scrap(stage, leavers)


@scenario(5, grace=LONG_GRACE)
def play_notice_while_others_away(stage: Stage) -> None:
    """Three machines get notice while the other two are paused or down. The three never return."""
    held = keep_some_of_everything(stage)
    order = stage.rng.sample(stage.machines, 5)
    for machine in order[3:]:
        stage.inject(stage.rng.choice([stage.faults.pause_machine, stage.faults.kill_keeper]), machine)
    time.sleep(stage.rng.choice([0, 3]))
    leavers = give_notice(stage, order[:3])
    time.sleep(stage.rng.choice([2, 5, 13]))
    for machine in order[3:]:
        machine.thaw()
        stage.cluster.restart(machine)
    await_departure(stage, leavers)
    scrap(stage, leavers)
    resume_with_its_work(stage, held)


@scenario(5, grace=LONG_GRACE)
def play_notice_in_a_stall(stage: Stage) -> None:
    """The catalog stalls while a job ends, and two machines then get notice. They never return."""
    held = keep_some_of_everything(stage)
    stage.start(stage.job(rounds=60))
    for machine in stage.machines:
        stage.inject(stage.faults.pause_etcd, machine)
    time.sleep(stage.rng.uniform(0, 3))
    leavers = give_notice(stage, stage.rng.sample(stage.machines, 2))
    time.sleep(stage.rng.choice([2, 5, 13]))
    for machine in stage.machines:
        machine.thaw()
    await_departure(stage, leavers)
    scrap(stage, leavers)
    resume_with_its_work(stage, held)


@scenario(4, 5, grace=LONG_GRACE)
def play_damage_before_a_move(stage: Stage) -> None:
    """All that one machine keeps decays unseen, and a machine with the other copies then leaves for good."""
    held = keep_some_of_everything(stage)
    holders = sorted({copy["machine"] for copy in stage.client.look(held)["input_copies"]})
    decayed, leaver = map(stage.cluster.named, stage.rng.sample(holders, 2))
    stage.cluster.record.add("fault", name="decay", machine=decayed.name)
    for path in decayed.files("kept") + decayed.files("checkpoints"):
        decay(path, random.Random(stage.seed))
    send_away(stage, [leaver])
    stage.inject(stage.faults.kill_keeper, decayed)  # or the files that nobody used would wait for the scrubber
    stage.cluster.heal()
    resume_with_its_work(stage, held)


@scenario(3, grace=LONG_GRACE)
def play_replaced_under_a_hold(stage: Stage) -> None:
    """Every machine is replaced while a job is held, one by one or all at once."""
    held, old = keep_some_of_everything(stage), list(stage.machines)
    for _ in old:
        stage.cluster.add_machine()
    stage.cluster.settle()
    stage.rng.shuffle(old)
    for leavers in stage.rng.choice([[old], [[machine] for machine in old]]):
        send_away(stage, leavers)
    resume_with_its_work(stage, held)
