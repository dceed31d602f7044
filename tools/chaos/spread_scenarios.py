"""Scenarios for work that is spread out: long paths, tasks that the runtime places, and keepers in a tree."""

import signal
import time

from checker import ENDED
from clients import load
from cluster import eventually
from distance import lanes_of, move_apart
from faults import Fault
from jobs import Job
from machine import Machine
from record import Json
from stage import Stage, scenario

HLU_OPTIONS = (
    "--unknowns 8192",
    "--unknowns 8192 --no-hints",
    "--unknowns 2048 --systems 6",
    "--unknowns 2048 --systems 6 --no-hints",
)


def hlu_job(stage: Stage, options: str) -> Job:
    return Job("hlu", stage.rng.getrandbits(48), hlu_options=options)


def harass(stage: Stage, job: Job, faults: list[Fault], most: int, *options: str) -> Json:
    """Runs a job, with a short fault after each new checkpoint."""
    name = stage.client.submit(job, *options, checkpoint_ms=stage.rng.choice([20, 100, 300]))
    for _ in range(most):
        stage.reaches(name, "checkpoints", stage.client.look(name).get("checkpoints", 0) + 1)
        if stage.client.look(name).get("state") in ENDED:
            break
        stage.inject(stage.rng.choice(faults), stage.target())
        time.sleep(stage.rng.choice([0.1, 0.5, 2.5]))
        stage.cluster.heal()
    return stage.finish(name)


def lanes_at(stage: Stage, machine: Machine) -> list[tuple[int, int]]:
    """One worker never opens a second lane."""
    shape = stage.cluster.shape
    return lanes_of(machine, min(2, shape.nodes * shape.workers))


def lane_faults(stage: Stage) -> list[Fault]:
    """Faults of one of the two connections between a pair of domains."""

    def on_one_lane(machine: Machine, verdict: str) -> None:
        if lanes := lanes_at(stage, machine):
            local, remote = stage.faults.rng.choice(lanes)
            stage.cluster.record.add("lane", machine=machine.name, ports=[local, remote])
            stage.cluster.disturbed.add(machine)
            machine.filter_arrivals(f"tcp sport {remote} tcp dport {local} {verdict}")

    def reset_lane(machine: Machine) -> None:
        on_one_lane(machine, "reject with tcp reset")

    def silence_lane(machine: Machine) -> None:
        on_one_lane(machine, "drop")

    return [reset_lane, silence_lane]


def await_lanes(stage: Stage) -> None:
    opened = eventually(lambda: any(lanes_at(stage, machine) for machine in stage.machines), pause=0.05)
    stage.expect("run.complete", opened, "too few lanes were opened")


def break_lanes(stage: Stage) -> None:
    move_apart(stage.machines, 2)
    reset_lane, silence_lane = lane_faults(stage)
    name = stage.client.submit(hlu_job(stage, stage.rng.choice(HLU_OPTIONS[:2])))
    await_lanes(stage)
    for _ in range(40):
        stage.inject(reset_lane, stage.any_machine())
        time.sleep(0.1)
    stage.cluster.heal()
    stage.finish(name)
    name = stage.client.submit(hlu_job(stage, stage.rng.choice(HLU_OPTIONS[:2])))
    await_lanes(stage)
    for machine in stage.machines:
        stage.inject(silence_lane, machine)
    stage.finish(name)


@scenario(2, 3, 4, needs_root=True, transport="shm", workers=2)
def play_lanes(stage: Stage) -> None:
    """Machines 2 ms apart have one lane after another reset. Then a lane stays silent."""
    break_lanes(stage)


@scenario(2, 3, 4, needs_root=True, transport="shm", nodes=1, workers=1)
def play_one_lane(stage: Stage) -> None:
    """The same, between machines of one worker."""
    break_lanes(stage)


@scenario(3, 4, 5, needs_root=True)
def play_far_random(stage: Stage) -> None:
    """Machines 1 to 4 ms apart run an H-LU and a wide graph under any harmless fault, beside random jobs."""
    move_apart(stage.machines, stage.rng.choice([1, 2, 4]))
    faults = stage.faults.harmless() + [stage.faults.reset_connections, *lane_faults(stage)] * 3
    harass(stage, hlu_job(stage, stage.rng.choice(HLU_OPTIONS)), faults, 4)
    with load(stage.cluster, stage.seed, clients=1):
        harass(stage, stage.job(rounds=150, width=32, nap_ms=0), faults, 4)


@scenario(11, needs_root=True, nodes=1, workers=1)
def play_far_hlu(stage: Stage) -> None:
    """An H-LU fetches ahead on eleven machines 2 ms apart, which fail."""
    move_apart(stage.machines, 2)
    faults = stage.faults
    kinds: list[Fault] = [faults.kill_node, faults.kill_node, faults.power_loss, faults.pause_machine]
    harass(stage, hlu_job(stage, HLU_OPTIONS[0]), [*kinds, faults.reset_connections, *lane_faults(stage)], 6)


@scenario(1, 2, 3, 4)
def play_unplaced(stage: Stage) -> None:
    """Millions of tiny tasks, and an H-LU, run with no hints and are restored from many checkpoints."""
    faults = stage.faults
    kinds: list[Fault] = [*[faults.kill_node] * 4, faults.kill_machine, faults.pause_node]
    undisturbed = stage.finish(stage.client.submit(stage.job("tree", 24, width=16)))
    restored = harass(stage, stage.job("tree", 24, width=16), kinds, 8)
    counts = undisturbed["tasks"], restored["tasks"]
    stage.expect("report", counts[0] == counts[1], f"the same tree has {counts} tasks")
    harass(stage, hlu_job(stage, stage.rng.choice(HLU_OPTIONS[1:])), kinds, 6)


@scenario(3, 4)
def play_slow_machine(stage: Stage) -> None:
    """One machine runs a third of the time, so that others take its places and teams. Nodes die meanwhile."""
    slow = stage.any_machine()

    def stutter(machine: Machine) -> None:
        pids = slow.pids("node")
        for _ in range(stage.rng.randint(100, 400)):
            slow.send(pids, signal.SIGSTOP)
            time.sleep(0.002)
            slow.send(pids, signal.SIGCONT)
            time.sleep(0.001)
        stage.inject(stage.faults.kill_node, machine)

    for options in (HLU_OPTIONS[0], HLU_OPTIONS[2]):
        harass(stage, hlu_job(stage, options), [stutter], 4)


def relay_first(stage: Stage) -> Machine:
    stage.cluster.status()
    relays = sorted({machine["parent"] for machine in stage.cluster.latest["machines"] if machine["parent"]})
    return stage.cluster.named(stage.rng.choice(relays)) if relays else stage.any_machine()


@scenario(24, needs_root=True, nodes=1, workers=1)
def play_spreading(stage: Stage) -> None:
    """A relay fails while a program and its input pass down the keepers' tree over slow links."""
    faults = stage.faults
    for _ in range(3):
        for machine in stage.machines:
            stage.cluster.disturbed.add(machine)
            machine.throttle(100)
        victim = relay_first(stage)
        name = stage.client.submit(stage.job(rounds=8, width=24, nap_ms=1, input_bytes=1 << 20))
        time.sleep(stage.rng.uniform(0, 1))
        kinds: list[Fault] = [faults.power_loss, faults.pause_machine, faults.kill_keeper, faults.fill_disk]
        stage.inject(stage.rng.choice(kinds), victim)
        stage.finish(name)
        stage.cluster.heal()
        stage.cluster.settle()


@scenario(48, 64, 65, 96, 130, nodes=1, workers=1)
def play_many(stage: Stage) -> None:
    """A large cluster loses a relay, a leaf and its coordinator in turn. No other machine is given up."""
    cluster, faults, gate = stage.cluster, stage.faults, stage.cluster.client_folder / "gate"
    gate.touch()
    job = stage.job(rounds=60, width=len(stage.machines), nap_ms=10, gate=str(gate))
    name, victims = stage.client.submit(job, checkpoint_ms=1000), set()
    stage.reaches(name, "checkpoints", 2)
    report = stage.client.look(name)
    calm = (report.get("attempts"), report.get("machines")) == (1, len(stage.machines))
    stage.expect("no-eviction", calm, f"before any fault: {report.get('history')}")
    for role in stage.rng.sample(["relay", "leaf", "coordinator"], 3):
        up = [machine for machine in cluster.latest["machines"] if machine["state"] == "up"]
        coordinator = {cluster.latest["coordinator"]}
        relays = {machine["parent"] for machine in up} & {machine["name"] for machine in up}
        leaves = {machine["name"] for machine in up} - relays - coordinator
        names = {"relay": relays - coordinator, "leaf": leaves, "coordinator": coordinator}[role]
        victim = cluster.named(stage.rng.choice(sorted(names or leaves)))
        victims.add(victim.name)
        stage.inject(stage.rng.choice([faults.kill_machine, faults.pause_machine]), victim)
        stage.reaches(name, "attempts", report.get("attempts", 0) + 1)
        stage.reaches(name, "checkpoints", stage.client.look(name).get("checkpoints", 0) + 2)
        report = stage.client.look(name)
    gate.unlink()
    history = stage.finish(name)["history"]
    lost = {machine for each in history if each["lost"] for machine in each["lost"]["names"]}
    fewest = min(each["machines"] for each in history)
    spared = lost <= victims and fewest >= len(stage.machines) - len(victims)
    stage.expect("no-eviction", spared, f"{victims} failed, {lost} were lost, {fewest} were left: {history}")
    stage.expect("history", victims <= lost, f"{victims} failed, but only {lost} are named: {history}")


@scenario(3, nodes=1, workers=1)
def play_crowd_joins(stage: Stage) -> None:
    """Twenty machines join at once under load, while the coordinator and a newcomer fail."""
    cluster, faults = stage.cluster, stage.faults
    kinds: list[Fault] = [faults.power_loss, faults.pause_machine, faults.kill_keeper]
    with load(cluster, stage.seed, clients=2):
        moment = stage.rng.randrange(20)
        for index in range(20):
            cluster.add_machine()
            if index == moment:
                stage.inject(stage.rng.choice(kinds), cluster.coordinator())
        stage.inject(stage.rng.choice(kinds), stage.rng.choice(stage.machines[3:]))
        time.sleep(stage.rng.uniform(1, 6))
        cluster.heal()
        cluster.settle()
        cluster.note_size()
