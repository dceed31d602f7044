"""Scenarios for G5 and G7: what was accepted or done is kept, twice."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import load
from cluster import Stuck, eventually
from machine import Machine
from stage import Stage, scenario


@scenario(2, 3, 4)
def play_holder_dies_at_sync(stage: Stage) -> None:
    """A result's holder loses power just before its sync, and another just after."""
    for moment in ("before", "after"):
        stage.cluster.settle()
        name = stage.start(stage.job(rounds=100))
        sprung = stage.faults.await_trap(stage.faults.set_trap(moment), 100)
        stage.expect("run.complete", sprung, f"no keeper was killed {moment} a sync")
        stage.client.wait(name, 3)
        stage.cluster.heal()
        stage.finish(name)


@scenario(2, 3, 5)
def play_power_loss_when_done(stage: Stage) -> None:
    """All lose power as soon as a job is done and another accepted, and one holder returns empty."""
    report = stage.finish(stage.client.submit(stage.job(rounds=20)))
    stage.client.submit(stage.job(rounds=50, input_bytes=999))
    stage.inject(stage.faults.power_loss_everywhere, stage.machines[0])
    for copy in report.get("result_copies", [])[:1]:
        stage.inject(stage.faults.empty_disk, stage.cluster.named(copy["machine"]))


@scenario(3, 4, needs_root=True)
def play_full_disk(stage: Stage) -> None:
    """Jobs end although one machine's disk stays full."""
    name = stage.start(stage.job())
    stage.inject(stage.faults.fill_disk, stage.any_machine())
    stage.finish(name, "full-disk")
    stage.finish(stage.client.submit(stage.job(rounds=20, input_bytes=5000)), "full-disk")


@scenario(3, 4, needs_root=True)
def play_full_disks_in_handover(stage: Stage) -> None:
    """The catalog must be read back from disks that are full for a while. None may be taken for lost."""
    name = stage.start(stage.job())
    for fault in (stage.faults.fill_disk, stage.faults.kill_etcd):
        for machine in stage.machines:
            stage.inject(fault, machine)
    until = time.monotonic() + 12
    while time.monotonic() < until:
        problem = stage.cluster.status().get("problem") or ""
        stage.expect("full-disk", "damaged" not in problem and "old or empty" not in problem, problem)
    stage.cluster.heal()
    stage.finish(name, "full-disk")


@scenario(3, 4)
def play_copied_again(stage: Stage) -> None:
    """A result loses one copy after another: damaged, wiped, and with a machine that stays away."""
    name = stage.client.submit(stage.job(rounds=10))
    stage.finish(name)

    def holders() -> list[Machine]:
        return [
            stage.cluster.named(copy["machine"]) for copy in stage.client.look(name).get("result_copies", [])
        ]

    for fault, which in ((stage.faults.corrupt_results, 0), (stage.faults.empty_disk, 1)):
        stage.inject(fault, holders()[which])
        stage.cluster.heal()
        stage.cluster.settle("G7.two-copies")
    gone = holders()[0]
    stage.inject(stage.faults.power_loss, gone)
    stage.expect("G7.two-copies", eventually(lambda: len(set(holders()) - {gone}) >= 2), "not copied again")


@scenario(1, 2, 3)
def play_silent_decay(stage: Stage) -> None:
    """Both copies of a result decay in turn, with size and time unchanged, and each keeper restarts."""
    report = stage.finish(stage.client.submit(stage.job(rounds=10)))
    for which in range(2):
        copy = stage.client.look(report["id"])["result_copies"][which]
        path = Path(copy["path"])
        before, data = path.stat(), path.read_bytes()
        stage.cluster.named(copy["machine"]).freeze()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        stage.cluster.heal()
        stage.client.fetch(report)
        stage.inject(stage.faults.kill_keeper, stage.cluster.named(copy["machine"]))
        stage.cluster.heal()
        stage.cluster.settle("G7.two-copies")


@scenario(2, 3, needs_root=True)
def play_retried_submission(stage: Stage) -> None:
    """Submissions are killed and repeated, lose their connections, or lose their keeper as it syncs."""
    client = stage.client
    for _ in range(8):
        job = stage.job(rounds=2)
        client.announce(job)
        for seconds in (stage.rng.uniform(0, 0.1), stage.rng.uniform(0, 0.2), 70, 70):
            client.offer(job, f"--id=job-{job.seed}", seconds=seconds)
    other = stage.job(rounds=2)
    client.announce(other)
    stage.expect("G7.one-job", not client.offer(other, f"--id=job-{job.seed}"), "two jobs have one id")
    stage.inject(stage.faults.reset_connections, stage.cluster.coordinator())
    with load(stage.cluster, stage.seed):
        time.sleep(5)
        stage.cluster.heal()
        stage.inject(stage.faults.kill_around_sync, stage.machines[0])
        stage.cluster.heal()


@scenario(3, 4, 5)
def play_reused_id(stage: Stage) -> None:
    """A job is deleted while a machine is away, which returns to find another job under the same id."""
    client, faults, first = stage.client, stage.faults, stage.job(rounds=60, input_bytes=999)
    name, victim = stage.start(first), stage.any_machine()
    stage.inject([faults.kill_machine, faults.pause_machine][stage.seed % 2], victim)
    if stage.rng.random() < 0.5:
        client.cancel(first, name)
    stage.finish(name)
    client.delete(first, name)
    client.submit(stage.job(rounds=200, input_bytes=999), name=name)
    stage.reaches(name, "checkpoints", stage.rng.randint(0, 4))
    stage.cluster.heal()
    for _ in range(3):
        time.sleep(stage.rng.uniform(0.2, 2))
        stage.inject(faults.kill_node, stage.any_machine())
    stage.finish(name)


@scenario(4, 5)
def play_retire(stage: Stage) -> None:
    """A machine is retired under load while another fails, and its disk is then wiped."""
    cluster, faults = stage.cluster, stage.faults
    with load(cluster, stage.seed, clients=2), ThreadPoolExecutor(1) as pool:
        time.sleep(3)
        leaver = stage.target()

        def is_retired() -> bool:
            answer = cluster.troth("retire", leaver.name, "--timeout=60", seconds=70)
            cluster.record.add("retire", code=answer.returncode, said=answer.stderr[-300:])
            listed = [machine["name"] for machine in cluster.status().get("machines", [])]
            return answer.returncode == 0 or (bool(listed) and leaver.name not in listed)

        retired = pool.submit(eventually, is_retired)
        time.sleep(stage.rng.uniform(0, 0.5))
        other = stage.rng.choice([machine for machine in stage.machines if machine is not leaver])
        stage.inject(stage.rng.choice([faults.kill_node, faults.kill_keeper, faults.power_loss]), other)
        time.sleep(1)
        cluster.restart(other)
        if not stage.expect("retire", retired.result(), f"{leaver.name} was not retired"):
            raise Stuck
        leaver.replace_disk(old=False)
        stage.machines.remove(leaver)
        cluster.note_size()
