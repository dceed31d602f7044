"""Scenarios: `random` draws its faults from the seed, and each of the others aims at one promise."""

import dataclasses
import os
import random
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from clients import Client, load
from cluster import Cluster, Shape, eventually
from faults import Faults, damage
from jobs import Job
from machine import Machine
from record import Json


class Stage:
    """What a scenario works with."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.machines, self.seed = cluster, cluster.machines, seed
        self.rng = random.Random(f"plan {seed}")
        self.faults = Faults(cluster, random.Random(f"faults {seed}"))
        self.inject, self.expect = self.faults.inject, cluster.record.expect
        self.client = Client(cluster)

    def job(self, kind: str = "graph", rounds: int = 150, **sizes: int) -> Job:
        return Job(kind, self.rng.getrandbits(48), rounds, **sizes)

    def any_machine(self) -> Machine:
        return self.rng.choice(self.machines)

    def reaches(self, name: str, key: str, least: int) -> None:
        """Waits until a count in the job's status is that high, or the job is over."""

        def reached() -> bool:
            report = self.client.look(name)
            return bool(report) and (
                report.get(key, 0) >= least or report["state"] not in ("queued", "running")
            )

        self.expect("G6.advances", eventually(reached, pause=0.1), f"{name} never had {least} {key}")

    def start(self, job: Job) -> str:
        """Submits a job, and returns once it has checkpoints to go back to."""
        name = self.client.submit(job)
        self.reaches(name, "checkpoints", 3)
        return name

    def finish(self, name: str, promise: str = "G6.advances") -> Json:
        report = self.client.wait(name)
        self.expect(promise, bool(report), f"{name} did not end: {'' if report else self.client.look(name)}")
        return report


@dataclass(frozen=True)
class Scenario:
    play: Callable[[Stage], None]
    machines: tuple[int, ...]
    needs_root: bool
    fixed: Json

    def shape(self, seed: int) -> Shape:
        rng = random.Random(f"shape {seed}")
        shape = Shape(
            rng.choice(self.machines), rng.randint(1, 2), rng.randint(1, 2), rng.choice(["shm", "tcp"])
        )
        return dataclasses.replace(shape, **self.fixed)


SCENARIOS: dict[str, Scenario] = {}
Play = Callable[[Stage], None]


def scenario(*machines: int, needs_root: bool = False, **fixed: int) -> Callable[[Play], Play]:
    def register(play: Play) -> Play:
        SCENARIOS[play.__name__.removeprefix("play_")] = Scenario(play, machines, needs_root, fixed)
        return play

    return register


@scenario(1, 2, 3, 3, 3, 4, 4, 5, 6)
def play_random(stage: Stage) -> None:
    """Four episodes of up to three overlapping faults, under three clients."""
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults

    def target() -> Machine:
        anyone = stage.any_machine()
        return cluster.coordinator() if rng.random() < 0.35 else anyone

    with load(cluster, stage.seed):
        time.sleep(1)
        for _ in range(4):
            if rng.random() < 0.3:
                if not cluster.settle():
                    return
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


@scenario(1, 3)
def play_named_errors(stage: Stage) -> None:
    """A task that always crashes, a second set, a dropped promise and a deadlock."""
    for kind in ("crash", "twice", "drop", "deadlock"):
        stage.finish(stage.client.submit(stage.job(kind, 20)))


@scenario(1, 3)
def play_replay_differs(stage: Stage) -> None:
    """A coroutine that passes the time to a child is restored."""
    name = stage.start(stage.job("diverge", 1000))
    stage.inject(stage.faults.kill_node, stage.any_machine())
    stage.finish(name)


@scenario(3, 4)
def play_input_lost(stage: Stage) -> None:
    """Every copy of a queued job's input is deleted."""
    blocker, job = stage.job(rounds=5000), stage.job(rounds=10, input_bytes=12345)
    blocker_name, name = stage.start(blocker), stage.client.submit(job)
    stage.cluster.record.add("input destroyed", job=" ".join(job.arguments()))
    for machine in stage.machines:
        machine.freeze()
    for machine in stage.machines:
        for path in machine.files("kept") + machine.files("cache"):
            if path.stat().st_size == job.input_bytes:
                path.unlink()
        machine.thaw()
    stage.client.cancel(blocker, blocker_name)
    report = stage.finish(name, "G4.input")
    stage.expect(
        "G4.input", report.get("state") == "failed", f"the job with no input is {report.get('state')}"
    )


@scenario(3, 4)
def play_clock_reader(stage: Stage) -> None:
    """A job that reads the clock is rolled back again and again."""
    name = stage.start(stage.job("clock", 400))
    for _ in range(6):
        stage.inject(stage.faults.kill_node, stage.any_machine())
        time.sleep(stage.rng.uniform(0.2, 1))
    stage.finish(name)


@scenario(3, 4, 5)
def play_resumes(stage: Stage) -> None:
    """One machine is lost, or its checkpoint files are damaged. Early work is not done again."""
    name = stage.client.submit(stage.job(rounds=400, nap_ms=10))
    stage.reaches(name, "checkpoints", 12)
    victim = stage.any_machine()
    if stage.seed % 2:
        for path in victim.files("checkpoints"):
            damage(path, stage.faults.rng)
        stage.inject(stage.faults.kill_node, victim)
    else:
        stage.inject(stage.faults.power_loss, victim)
    if report := stage.finish(name):
        lines = stage.cluster.troth("logs", name).stdout.splitlines()
        again = [line for line in lines if "] read 0 " in line and "attempt 1]" not in line]
        stage.expect(
            "G4.resumes", report["attempts"] > 1 and not again, f"{report['attempts']} attempts, {again[:1]}"
        )


@scenario(3, 4)
def play_hlu(stage: Stage) -> None:
    """troth-hlu loses a node and then the coordinator's machine."""
    name = stage.client.submit(stage.job("hlu"), checkpoint_ms=20)
    stage.reaches(name, "checkpoints", 1)
    stage.inject(stage.faults.kill_node, stage.any_machine())
    time.sleep(stage.rng.uniform(0.05, 0.4))
    stage.inject(stage.faults.power_loss, stage.cluster.coordinator())
    stage.finish(name)


@scenario(3, 4, 5)
def play_kill_every_five_seconds(stage: Stage) -> None:
    """The job must end while the kills go on."""
    name, faults = stage.start(stage.job(rounds=600)), stage.faults
    for _ in range(40):
        kill = stage.rng.choice(
            [faults.kill_node, faults.kill_keeper, faults.kill_machine, faults.power_loss]
        )
        stage.inject(kill, stage.rng.choice([stage.any_machine(), stage.cluster.coordinator()]))
        time.sleep(1)
        stage.cluster.heal()
        if stage.client.wait(name, 4):
            break
    stage.expect(
        "G6.advances", stage.client.look(name).get("state") == "done", "40 kills kept the job from ending"
    )


@scenario(5, 6)
def play_down_to_two(stage: Stage) -> None:
    """Machines are lost one after another, and the last two finish a job."""
    left = stage.rng.sample(stage.machines, len(stage.machines))

    def catalog_is_safe() -> bool:
        return bool(stage.cluster.status().get("coordinator")) and set(stage.cluster.holders()) <= set(left)

    stage.finish(stage.client.submit(stage.job(rounds=10)))
    name = stage.start(stage.job(rounds=600))
    while len(left) > 2:
        stage.inject(stage.faults.power_loss, left.pop())
        if len(left) > 2:
            stage.expect("G6.one-by-one", eventually(catalog_is_safe), stage.cluster.latest["catalog"])
    stage.finish(name, "G6.one-by-one")
    stage.finish(stage.client.submit(stage.job(rounds=10)), "G6.one-by-one")


@scenario(5)
def play_with_second_copy(stage: Stage) -> None:
    """A machine and its neighbour, which has the second copy of its checkpoint, fail together."""
    name = stage.start(stage.job())
    first = stage.rng.randrange(len(stage.machines))
    for machine in (stage.machines[first - 1], stage.machines[first]):
        stage.inject(stage.faults.kill_machine, machine)
    stage.client.wait(name, 20)  # it may wait for them instead, if they were both holders of its program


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


@scenario(3, 4, needs_root=True)
def play_full_disk(stage: Stage) -> None:
    """Jobs end although one machine's disk stays full."""
    name = stage.start(stage.job())
    stage.inject(stage.faults.fill_disk, stage.any_machine())
    stage.finish(name, "full-disk")
    stage.finish(stage.client.submit(stage.job(rounds=20, input_bytes=5000)), "full-disk")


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
        if not stage.cluster.settle("G7.two-copies"):
            return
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
        if not stage.cluster.settle("G7.two-copies"):
            return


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


@scenario(3, nodes=1, workers=1, disk_gib=16)
def play_driver(stage: Stage) -> None:
    """One coroutine awaits 4 MiB a round for 3,000 rounds, 12 GiB in all, and its node is killed."""
    name = stage.client.submit(stage.job("driver", 3000, width=1 << 19, nap_ms=2), checkpoint_ms=0)
    peaks = {"memory": 0, "disk": 0}

    def has_run(tasks: int) -> bool:
        peaks["memory"] = max(peaks["memory"], *(machine.resident_bytes() for machine in stage.machines))
        peaks["disk"] = max(
            peaks["disk"], *(machine.stored_bytes("checkpoints") for machine in stage.machines)
        )
        report = stage.client.look(name)
        return bool(report) and (
            report.get("tasks", 0) >= tasks or report["state"] not in ("queued", "running")
        )

    eventually(lambda: has_run(stage.rng.randint(100, 2000)))
    for machine in stage.machines:
        machine.send(machine.pids("node"), signal.SIGKILL)
    eventually(lambda: has_run(10**9), 300)
    attempts = stage.finish(name).get("attempts", 0)
    stage.expect(
        "driver", attempts > 1 and peaks["memory"] < 1 << 30 and peaks["disk"] < 4 << 30, (attempts, peaks)
    )
