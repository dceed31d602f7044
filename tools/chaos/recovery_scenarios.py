"""Scenarios for G4: a job gives its result, or an error that names the promise."""

import signal
import time
from collections import defaultdict

from checker import ENDED
from cluster import eventually
from faults import damage
from machine import Machine
from stage import Stage, scenario


@scenario(1, 3)
def play_named_errors(stage: Stage) -> None:
    """A task that always crashes, a second set, a dropped promise and a deadlock."""
    for kind in ("crash", "twice", "drop", "deadlock"):
        stage.finish(stage.client.submit(stage.job(kind, 20)))


@scenario(2, 3)
def play_blamed_machine_has_checkpoint(stage: Stage) -> None:
    """A job of one machine must leave the machine that has the only copy of its checkpoint."""
    name = stage.client.submit(stage.job("crash", 50), "--machines=1")
    stage.finish(name, "G4.crash")
    stage.cluster.settle()
    name = stage.client.submit(stage.job("crash", 100), "--machines=1")
    stage.reaches(name, "checkpoints", 1)
    for machine in [machine for machine in stage.machines if not machine.pids("node")]:
        stage.inject(stage.faults.power_loss, machine)
    time.sleep(stage.rng.choice([1, 3, 5]))
    stage.cluster.heal()
    stage.finish(name, "G4.crash")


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
    stage.doom(job, "G4.input", f'input("{job.input_name()}")')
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


@scenario(1, 3)
def play_no_progress(stage: Stage) -> None:
    """Nodes die, as if by their own doing, in 20 attempts with no checkpoint between them."""
    job = stage.job(rounds=5000)
    stage.doom(job, "G4.no-progress", "root")
    name = stage.client.submit(job, "--no-checkpoints")

    def has_failed() -> bool:
        report = stage.client.look(name)
        if any(each["running_at"] and not each["ended_because"] for each in report.get("history", [])[-1:]):
            stage.inject(stage.faults.ring_alarm, stage.any_machine())
        return report.get("state") == "failed"

    failed, attempts = eventually(has_failed), stage.client.look(name).get("attempts", 0)
    stage.expect("G4.no-progress", failed and attempts >= 20, f"failed: {failed}, after {attempts} attempts")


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
    expect_no_return_to_root(stage, name)


def expect_no_return_to_root(stage: Stage, name: str) -> None:
    if report := stage.finish(name):
        lines = stage.cluster.troth("logs", name, seconds=60).stdout.splitlines()
        first = [line for line in lines if "] read 0 " in line]
        again = [line for line in first if "attempt 1]" not in line]
        stage.expect(
            "G4.resumes",
            report["attempts"] > 1 and bool(first) and not again,
            f"{report['attempts']} attempts, {len(first)} reads of the first round, {again[:1]}",
        )


def holders_of_one_part(stage: Stage) -> list[Machine]:
    """Every machine that has some part of a checkpoint. None of them holds the catalog or coordinates."""
    stage.cluster.status()
    spared = {stage.cluster.coordinator(), *stage.cluster.holders()}
    holders = defaultdict(list)
    for machine in stage.machines:
        for domain in {
            path.name.split("-")[-1] for path in machine.files("checkpoints") if path.parent.name == "parts"
        }:
            holders[domain].append(machine)
    return max((group for group in holders.values() if spared.isdisjoint(group)), key=len)


@scenario(104, nodes=1, workers=1)
def play_hundred(stage: Stage) -> None:
    """A tenth of 104 machines pause with every copy of a part. Then two holders of a part die together."""
    gate = stage.cluster.client_folder / "gate"
    gate.touch()
    name = stage.client.submit(stage.job(rounds=1500, nap_ms=10, gate=str(gate)), checkpoint_ms=1000)
    stage.reaches(name, "checkpoints", 3)
    group = holders_of_one_part(stage)
    spared = {*group, stage.cluster.coordinator(), *stage.cluster.holders()}
    for machine in group + stage.rng.sample([each for each in stage.machines if each not in spared], 7):
        stage.inject(stage.faults.pause_machine, machine)
    stage.client.wait(name, 30)
    stage.cluster.heal()
    stage.reaches(name, "checkpoints", stage.client.look(name).get("checkpoints", 0) + 3)
    attempts = stage.client.look(name).get("attempts", 0)
    for machine in holders_of_one_part(stage)[:2]:
        stage.inject(stage.faults.kill_machine, machine)
    stage.reaches(name, "attempts", attempts + 1)
    gate.unlink()
    expect_no_return_to_root(stage, name)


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


@scenario(5)
def play_with_second_copy(stage: Stage) -> None:
    """A machine fails together with the one that has the second copy of its checkpoint."""
    name, first = stage.start(stage.job()), stage.any_machine()
    held = {machine: {path.name for path in machine.files("checkpoints")} for machine in stage.machines}
    others = [machine for machine in stage.machines if machine is not first]
    for machine in (first, max(others, key=lambda other: len(held[other] & held[first]))):
        stage.inject(stage.faults.kill_machine, machine)
    stage.client.wait(name, 20)  # it may wait for them instead, if they were both holders of its program


@scenario(1, 2, 3, 5)
def play_down_and_up(stage: Stage) -> None:
    """`troth down` stops a job, which resumes when the keepers are next started."""
    name = stage.start(stage.job(rounds=200))
    stage.cluster.troth("down")
    stopped = eventually(lambda: not any(machine.pids() for machine in stage.machines))
    stage.expect("cleans-up", stopped, [machine.processes() for machine in stage.machines])
    stage.inject(stage.faults.power_loss_everywhere, stage.machines[0])
    stage.cluster.heal()
    stage.finish(name)


def drive(stage: Stage) -> None:
    half_a_disk = stage.cluster.shape.disk_gib << 29
    name = stage.client.submit(stage.job("driver", 3000, width=1 << 19, nap_ms=2), checkpoint_ms=0)
    peaks = {"memory": 0, "disk": 0}

    def has_run(tasks: int) -> bool:
        peaks["memory"] = max(peaks["memory"], *(machine.resident_bytes() for machine in stage.machines))
        peaks["disk"] = max(
            peaks["disk"], *(machine.stored_bytes("checkpoints") for machine in stage.machines)
        )
        report = stage.client.look(name)
        return bool(report) and (report.get("tasks", 0) >= tasks or report["state"] in ENDED)

    eventually(lambda: has_run(stage.rng.randint(100, 2000)))
    for machine in stage.machines:
        machine.send(machine.pids("node"), signal.SIGKILL)
    eventually(lambda: has_run(10**9), 300)
    attempts = stage.finish(name).get("attempts", 0)
    stage.expect(
        "driver", attempts > 1 and peaks["memory"] < 1 << 30 and peaks["disk"] < half_a_disk, (attempts, peaks)
    )


@scenario(3, nodes=1, workers=1, disk_gib=8)
def play_driver(stage: Stage) -> None:
    """One coroutine awaits 4 MiB a round for 3,000 rounds, 12 GiB in all, and its node is killed."""
    drive(stage)


@scenario(3, nodes=1, workers=1, disk_gib=16)
def play_roomy_driver(stage: Stage) -> None:
    """The same, with room for twice as much history."""
    drive(stage)


@scenario(2, 3, 4)
def play_early_faults(stage: Stage) -> None:
    """Something is killed just after a job is accepted, before it runs or has a checkpoint, and just after its end."""
    faults = stage.faults

    def strike() -> None:
        time.sleep(0.4 * stage.rng.random() ** 3)
        kills = [faults.kill_node, faults.kill_keeper, faults.kill_etcd, faults.power_loss_everywhere]
        stage.inject(stage.rng.choice(kills), stage.target())
        stage.cluster.heal()

    for kind in ("graph", "systems") * 2:
        name = stage.client.submit(stage.job(kind, rounds=20, input_bytes=999 * (kind == "graph")))
        strike()
        stage.finish(name)
        strike()
