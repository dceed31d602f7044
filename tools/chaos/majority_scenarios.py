"""Scenarios for G6: a majority goes on, a minority stalls, and nobody is evicted for being slow."""

import contextlib
import os
import time
from pathlib import Path

from clients import Client
from cluster import eventually
from jobs import Job
from machine import Machine
from stage import Stage, scenario


def offer_in_vain(stage: Stage, via: Machine) -> None:
    job, client = stage.job(rounds=5), Client(stage.cluster, via)
    client.announce(job)
    client.offer(job, "--timeout=8")


@scenario(3, 4, 5, needs_root=True)
def play_minority(stage: Stage) -> None:
    """The coordinator is cut off. It accepts nothing, while the others finish the job."""
    name, lonely = stage.start(stage.job()), stage.cluster.coordinator()
    stage.inject(stage.faults.isolate, lonely)
    since = stage.cluster.record.now()
    offer_in_vain(stage, lonely)
    stage.client.via = next(machine for machine in stage.machines if machine is not lonely)
    stage.finish(name)
    stage.cluster.record.add("cut off", since=since, machines=[lonely.name])


@scenario(2, 3, 4, needs_root=True)
def play_no_majority(stage: Stage) -> None:
    """No two machines reach each other. Nothing is decided, and `status` says why."""
    stage.client.submit(stage.job(), "--machines=1")
    stage.inject(stage.faults.split_apart, stage.machines[0])
    since = stage.cluster.record.now()
    offer_in_vain(stage, stage.cluster.coordinator())
    for machine in stage.machines:
        explained = eventually(lambda: stage.cluster.status(machine).get("problem"), 30)
        stage.expect("G5.says-why", explained, f"{machine.name} is alone, and its status shows no problem")
    stage.cluster.record.add("cut off", since=since, machines=[machine.name for machine in stage.machines])


@scenario(3, 4, 5, needs_root=True)
def play_broken_link(stage: Stage) -> None:
    """Two machines reach the coordinator but not each other, or one is deaf. The job ends meanwhile."""
    name = stage.start(stage.job())
    others = [machine for machine in stage.machines if machine is not stage.cluster.coordinator()]
    one, two = stage.rng.sample(others, 2)
    if stage.seed % 2:
        stage.cluster.record.add("fault", name="break_link", machine=f"{one.name} {two.name}")
        stage.faults.partition([[one], [two]])
    else:
        stage.inject(stage.faults.deafen, one)
    stage.finish(name)


@scenario(2, 3)
def play_one_machine_left(stage: Stage) -> None:
    """With one machine up the job waits, and `status` says why."""
    name, survivor = stage.start(stage.job(rounds=300)), stage.any_machine()
    for machine in stage.machines:
        if machine is not survivor:
            stage.inject(stage.faults.kill_machine, machine)
    since = stage.cluster.record.now()
    stage.client.wait(name, 10)
    status = stage.cluster.status(survivor)
    reasons = [status.get("problem"), *(job.get("waiting") for job in status.get("jobs", []))]
    stage.expect("G5.says-why", any(reasons), status)
    stage.cluster.record.add("cut off", since=since, machines=[machine.name for machine in stage.machines])


@scenario(3)
def play_old_disk_must_not_vote(stage: Stage) -> None:
    """A job is accepted without the third machine, which then meets only a holder that has forgotten it."""
    forgetful, witness, absent = stage.rng.sample(stage.machines, 3)
    forgetful.remember_disk()
    stage.inject(stage.faults.power_loss, absent)
    stage.finish(stage.client.submit(stage.job(rounds=10)))
    stage.inject(stage.faults.power_loss, witness)
    stage.inject(stage.faults.old_disk if stage.seed % 2 else stage.faults.empty_disk, forgetful)
    since = stage.cluster.record.now()
    for machine in (forgetful, absent):
        stage.cluster.restart(machine)
    offer_in_vain(stage, absent)
    stage.cluster.record.add("cut off", since=since, machines=[forgetful.name, absent.name])


@scenario(5, 6)
def play_down_to_two(stage: Stage) -> None:
    """Machines are lost one after another, and the last two finish a job."""
    left = stage.rng.sample(stage.machines, len(stage.machines))

    def catalog_is_safe() -> bool:
        """Whether a majority of its holders would outlive any one loss."""
        holders = set(stage.cluster.holders()) if stage.cluster.status().get("coordinator") else set()
        return len(holders) >= 3 and holders <= set(left)

    stage.finish(stage.client.submit(stage.job(rounds=10)))
    name = stage.start(stage.job(rounds=600))
    while len(left) > 2:
        stage.inject(stage.faults.power_loss, left.pop())
        if len(left) > 2:
            stage.expect("G6.one-by-one", eventually(catalog_is_safe), stage.cluster.latest["catalog"])
    stage.finish(name, "G6.one-by-one")
    stage.finish(stage.client.submit(stage.job(rounds=10)), "G6.one-by-one")


@scenario(3)
def play_catalog_heals_in_job(stage: Stage) -> None:
    """Each machine in turn loses its etcd and a node together. The catalog must be whole again before the job ends."""
    gate = stage.cluster.client_folder / "gate"
    gate.touch()
    name = stage.start(stage.job(rounds=20, gate=str(gate)))
    for machine in stage.machines:
        attempts = stage.client.look(name).get("attempts", 0)
        stage.inject(stage.faults.kill_etcd, machine)
        stage.inject(stage.faults.kill_node, machine)
        stage.reaches(name, "attempts", attempts + 1)
        stage.reaches(name, "checkpoints", stage.client.look(name).get("checkpoints", 0) + 10)
        stage.cluster.settle()
    gate.unlink()
    stage.finish(name)


def finish_past_minority(stage: Stage) -> tuple[Job, str]:
    """Runs a job whose end the first coordinator never hears of."""
    gate = stage.cluster.client_folder / "gate"
    gate.touch()
    job = stage.job(rounds=20, gate=str(gate))
    name, deposed = stage.start(job), stage.cluster.coordinator()
    stage.machines.sort(key=lambda machine: machine is not deposed)  # clients try them in this order
    stage.inject(stage.faults.isolate, deposed)
    gate.unlink()
    stage.finish(name)
    return job, name


@scenario(3, needs_root=True)
def play_delete_past_minority(stage: Stage) -> None:
    """A client that reaches everyone deletes a job, and first asks a coordinator that is cut off."""
    stage.client.delete(*finish_past_minority(stage))


@scenario(3, needs_root=True)
def play_delete_all_past_minority(stage: Stage) -> None:
    """The same with `delete --all`, which must not take that coordinator's list of ended jobs."""
    job, _ = finish_past_minority(stage)
    stage.client.delete(job, "--all")


@scenario(2, 3, 5)
def play_forget(stage: Stage) -> None:
    """A majority is lost for good and forgotten. The rest go on, with the jobs that they held."""
    cluster = stage.cluster
    name = stage.start(stage.job(rounds=200))
    spared = cluster.named(stage.rng.choice(stage.client.look(name)["input_copies"])["machine"])
    lost = stage.rng.sample(
        [each for each in stage.machines if each is not spared], (len(stage.machines) + 1) // 2
    )
    for machine in lost:
        stage.inject(stage.faults.power_loss, machine)
        stage.machines.remove(machine)
    cluster.note_size()
    names = [machine.name for machine in lost]
    force = ["--force"] if len(lost) > len(stage.machines) else ["--unheard"]
    stage.expect("forget", eventually(lambda: cluster.troth("forget", *force, *names).returncode == 0), names)
    stage.finish(name, "forget")
    stage.finish(stage.client.submit(stage.job(rounds=10)), "forget")


def expect_no_eviction(stage: Stage, job: Job) -> None:
    term = stage.cluster.latest["term"]
    report = stage.finish(stage.client.submit(job))
    stage.cluster.status()
    seen = (report.get("attempts"), stage.cluster.latest["term"] - term)
    stage.expect("no-eviction", seen == (1, 0), f"{seen[0]} attempts and {seen[1]} elections with no fault")


@scenario(3)
def play_long_task(stage: Stage) -> None:
    """One task lasts ten timeouts."""
    expect_no_eviction(stage, stage.job("driver", 1, nap_ms=22000))


@scenario(4, nodes=2, workers=2)
def play_oversubscribed(stage: Stage) -> None:
    """Sixteen busy workers, with their keepers and etcd, share two cores."""
    cores = stage.rng.sample(sorted(os.sched_getaffinity(0)), 2)
    for machine in stage.machines:
        for pid in machine.pids():
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):  # the thread of a call has ended
                    os.sched_setaffinity(int(thread.name), cores)
    for _ in range(3):
        expect_no_eviction(stage, stage.job("hlu"))


@scenario(3, needs_root=True)
def play_saturated_links(stage: Stage) -> None:
    """Every link is slow and has a full queue."""
    for machine in stage.machines:
        stage.cluster.disturbed.add(machine)
        machine.throttle(40)
    expect_no_eviction(stage, stage.job("hlu"))


@scenario(3, needs_root=True)
def play_doubt_before_removal(stage: Stage) -> None:
    """A holder is cut off. `status` stops calling the catalog whole well before that holder is removed."""
    victim = next(machine for machine in stage.machines[1:] if machine is not stage.cluster.coordinator())
    stage.inject(stage.faults.isolate, victim)
    whole_at = time.monotonic()

    def is_removed() -> bool:
        nonlocal whole_at
        asked, catalog = time.monotonic(), stage.cluster.status().get("catalog", {})
        if len(catalog.get("holders", [])) == 3 and not catalog["healing"]:
            whole_at = asked
        return len(catalog.get("holders", [])) == 2

    stage.expect("G7.heals", eventually(is_removed, pause=0.02), f"{victim.name} was never removed")
    notice = time.monotonic() - whole_at
    stage.expect("G7.heals", notice > 0.5, f"the catalog was called whole {notice:.2f} s before it lost a holder")


@scenario(3, needs_root=True)
def play_whole_after_broken_link(stage: Stage) -> None:
    """A link mends just as a holder is to be replaced. Once `status` calls the catalog whole, it stays so."""
    first, *others = stage.machines  # the first by name replaces the others

    def break_link(other: Machine) -> None:
        stage.faults.partition([[first], [other]])

    for seconds in (1.4, 1.8, 2.2, 2.6, 3.0, 3.4):
        stage.inject(break_link, stage.rng.choice(others))
        time.sleep(seconds)
        stage.cluster.heal()
        stage.cluster.settle()
        shrinks = eventually(lambda: stage.cluster.status() and len(stage.cluster.holders()) < 3, 2.5, 0.05)
        stage.expect("G7.heals", not shrinks, f"after a break of {seconds} s it lost a holder once it was whole")
        stage.cluster.settle()
