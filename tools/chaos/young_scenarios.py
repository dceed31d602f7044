"""Faults that come while a repair is under way, and the job has only young cuts, or while a cut is pending.
Thin links make those last."""

import signal
import time
from collections import Counter

from clients import load
from cluster import eventually
from faults import Fault
from giving_way_scenarios import drain_and_strike
from machine import Machine
from medley_scenarios import run_chain
from record import Json
from stage import Stage, scenario

MEBIBYTES_EACH = 12  # so an heir's repair takes over 8 s
slow_repair = scenario(6, needs_root=True, has_site_etcd=True, workers=1)


def thin_links(stage: Stage, megabits: int) -> None:
    for machine in stage.machines:
        machine.throttle(megabits)
        stage.cluster.disturbed.add(machine)


class Hoard:
    """A job that holds values on every machine, and has a checkpoint of them."""

    def __init__(self, stage: Stage, rounds: int) -> None:
        self.stage, self.live = stage, list(stage.machines)
        job = stage.job("hoard", rounds, width=MEBIBYTES_EACH * len(stage.machines), nap_ms=100)
        self.name = stage.start(job)
        stage.reaches(self.name, "tasks", job.width + 10)
        stage.reaches(self.name, "checkpoints", self.look()["checkpoints"] + 2)

    def look(self) -> Json:
        """As a coordinator has it."""
        report: Json = {}

        def is_whole() -> bool:
            report.update(self.stage.client.look(self.name))
            return "history" in report

        eventually(is_whole)
        return report

    def heirs(self) -> list[Machine]:
        return [machine for machine in self.live if machine.has_last_copy(self.name, self.live)]

    def bystander(self, *others: Machine) -> Machine:
        spared = {*others, *self.heirs(), self.stage.cluster.coordinator()}
        return self.stage.rng.choice([machine for machine in self.live if machine not in spared])

    def strike(self, fault: Fault, victim: Machine) -> Json:
        """Gives the next attempt that runs, as the history has it."""
        last = self.look()["attempts"]
        self.stage.inject(fault, victim)
        self.live.remove(victim)
        return self.attempt_after(last)

    def attempt_after(self, last: int) -> Json:
        def later() -> list[Json]:
            return [each for each in self.look()["history"] if each["attempt"] > last and each["running_at"]]

        self.stage.expect("G6.advances", eventually(later, pause=0.05), f"{self.name} never ran again")
        return later()[0]

    def finish(self) -> None:
        self.stage.cluster.heal()
        self.stage.finish(self.name)


class Repair(Hoard):
    """One that has lost a machine to that fault, and has made young cuts since."""

    def __init__(self, stage: Stage, fault: Fault, rounds: int = 160, megabits: int = 24) -> None:
        super().__init__(stage, rounds)
        thin_links(stage, megabits)
        self.first_lost = self.bystander()
        self.attempt = self.strike(fault, self.first_lost)
        self.await_young_cuts()

    def await_young_cuts(self) -> None:
        self.stage.reaches(self.name, "tasks", self.look()["tasks"] + 4)
        self.stage.reaches(self.name, "young_cuts", self.look()["young_cuts"] + 2)

    def expect_new_work_in(self, attempt: Json, is_young: bool | None = True) -> None:
        kept = attempt["restored_tasks"] > self.attempt["restored_tasks"]
        self.stage.expect("G4.young", kept and is_young in (None, "young_cut" in attempt),
                          f"{attempt} came after {self.attempt}")
        self.attempt = attempt

    def cut_power(self, late: Machine | None = None) -> None:
        for machine in self.live:
            machine.freeze()
        for machine in self.live:
            self.stage.inject(self.stage.faults.power_loss, machine)
        for machine in self.live:
            machine.mend_network()
            if machine is not late:
                self.stage.cluster.restart(machine)
        if late:
            eventually(lambda: self.look()["attempts"] > self.attempt["attempt"])
            time.sleep(3)
            self.stage.cluster.restart(late)
        self.expect_new_work_in(self.attempt_after(self.attempt["attempt"]))
        self.finish()


@slow_repair
def play_loss_in_repair(stage: Stage) -> None:
    """Another machine is lost, or the coordinator's keeper dies. The work of the young cuts is kept."""
    repair = Repair(stage, stage.faults.power_loss)
    if stage.seed % 2:
        repair.expect_new_work_in(repair.strike(stage.faults.power_loss, repair.bystander()))
    else:
        coordinator = stage.cluster.coordinator()
        stage.inject(stage.faults.kill_keeper, coordinator)
        stage.cluster.restart(coordinator)
        repair.expect_new_work_in(repair.attempt_after(repair.attempt["attempt"]))
    repair.finish()


@slow_repair
def play_loss_in_promotion(stage: Stage) -> None:
    """The links are mended, and a machine is lost about when the repair ends and a young cut is committed."""
    repair = Repair(stage, stage.faults.power_loss)
    victim = repair.bystander()
    for machine in repair.live:
        machine.mend_network()
    eventually(lambda: not repair.heirs(), pause=0.005)
    time.sleep(stage.rng.choice([0, 0.02, 0.1]))
    repair.expect_new_work_in(repair.strike(stage.faults.power_loss, victim), is_young=None)
    repair.finish()


@slow_repair
def play_heir_lost(stage: Stage) -> None:
    """The heir goes with its young parts. The job goes back to its checkpoint, of which the first machine that was
    lost comes back with a copy, or which the heir had just repaired."""
    repair = Repair(stage, stage.faults.kill_machine)
    heir, last = repair.heirs()[0], repair.attempt["attempt"]
    if stage.seed % 2:
        stage.inject(stage.faults.empty_disk, heir)
        stage.cluster.restart(repair.first_lost)
    else:
        eventually(lambda: not repair.heirs(), pause=0.005)
        stage.inject(stage.faults.empty_disk, heir)
    attempt = repair.attempt_after(last)
    stage.expect("G4.resumes", attempt["restored_tasks"] >= repair.attempt["restored_tasks"], attempt)
    repair.finish()


@slow_repair
def play_heir_lost_for_good(stage: Stage) -> None:
    """The heir goes with over 15 s of young cuts. The first machine has not come back, so nobody waits for this one."""
    repair = Repair(stage, stage.faults.power_loss, rounds=500, megabits=8)
    heir = repair.heirs()[0]
    eventually(lambda: not repair.heirs(), 120, pause=0.005)
    attempt = repair.strike(stage.faults.power_loss, heir)
    waits = [each for each in repair.look()["history"] if "unless they return" in (each["ended_because"] or "")]
    stage.expect("G4.young", not waits and attempt["restored_tasks"] >= repair.attempt["restored_tasks"], waits)
    repair.finish()


@slow_repair
def play_loss_in_copy(stage: Stage) -> None:
    """A cut waits for one machine's copy. It is restored if another machine is lost, and passed over if that one is."""
    run = Hoard(stage, rounds=240)
    slow = run.bystander()
    slow.throttle(6)
    stage.cluster.disturbed.add(slow)

    def awaited_cut() -> tuple[int, ...] | None:
        held = [machine.parts(run.name) for machine in run.live]
        cut = max(part[:2] for parts in held for part in parts) if all(held) else ()
        copies = Counter(part for parts in held for part in parts if part[:2] == cut)
        lone = [part for part, count in copies.items() if count == 1]
        is_awaited = len(copies) == len(run.live) and len(lone) == 1 and lone[0] in slow.parts(run.name)
        return cut if is_awaited else None

    def is_known_to_wait() -> bool:
        before.update(run.look())
        cut = awaited_cut()
        if cut:
            stage.reaches(run.name, "tasks", before["tasks"] + 2 * len(run.live))
        return cut is not None and cut == awaited_cut()

    before: Json = {}
    stage.expect("G6.advances", eventually(is_known_to_wait), "no cut waited for the thin link")
    victim = slow if stage.seed % 2 == 0 else run.bystander(slow)
    attempt = run.strike(stage.faults.power_loss, victim)
    is_newer = "young_cut" in attempt or attempt["checkpoint"] > before["checkpoints"]
    stage.expect("G4.young", attempt["restored_tasks"] > 0 and (is_newer or victim is slow), attempt)
    run.finish()


@slow_repair
def play_power_cut_after_young_cuts(stage: Stage) -> None:
    """All machines lose power, and all but the one that was lost first come back. The young cuts' work is kept."""
    Repair(stage, stage.faults.power_loss).cut_power()


@slow_repair
def play_late_after_power_cut(stage: Stage) -> None:
    """The same after 16 s of young cuts, but one machine is late. The job waits, though its checkpoint is whole."""
    repair = Repair(stage, stage.faults.power_loss, rounds=300, megabits=8)
    time.sleep(16)
    repair.cut_power(late=repair.bystander())


@slow_repair
def play_given_up_in_young_cuts(stage: Stage) -> None:
    """The machine that was given up has only been cut off or paused. It returns with its old nodes still running."""
    repair = Repair(stage, stage.faults.isolate if stage.seed % 2 else stage.faults.pause_machine)
    repair.first_lost.mend_network()
    repair.first_lost.thaw()
    time.sleep(stage.rng.choice([0, 0.3, 1]))
    repair.expect_new_work_in(repair.strike(stage.faults.kill_node, repair.bystander()), is_young=None)
    repair.finish()


@slow_repair
def play_drain_in_repair(stage: Stage) -> None:
    """The heir gets notice. It is let go only once others have its parts, so its disk may go too."""
    repair = Repair(stage, stage.faults.power_loss)
    heir = repair.heirs()[0]
    stage.cluster.record.add("notice", machines=[heir.name])
    heir.send(heir.pids("keeper"), signal.SIGTERM)
    stopped = eventually(lambda: heir.keeper and heir.keeper.poll() == 0)
    stage.expect("G6.advances", stopped, "the heir did not stop after its notice")
    stage.inject(stage.faults.empty_disk, heir)
    repair.expect_new_work_in(repair.attempt_after(repair.attempt["attempt"]), is_young=None)
    repair.finish()


@slow_repair
def play_hold_in_repair(stage: Stage) -> None:
    """A hold waits for the repair, so the heir's disk may go afterwards."""
    repair = Repair(stage, stage.faults.power_loss)
    heir = repair.heirs()[0]
    held = stage.cluster.troth("hold", repair.name, seconds=60)
    stage.expect("G6.advances", held.returncode == 0, held.stderr)
    stage.inject(stage.faults.empty_disk, heir)
    stage.client.resume(repair.name)
    repair.expect_new_work_in(repair.attempt_after(repair.attempt["attempt"]), is_young=False)
    repair.finish()


@scenario(4, 5, 6, needs_root=True, nodes=1, memory="32M", disk_gib=8)
def play_thin_medley(stage: Stage) -> None:
    """The jobs of `medley` on thin links, with a second fault or a drain in each repair."""
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults
    second = [faults.power_loss, faults.kill_node, faults.kill_keeper, faults.pause_machine,
              faults.power_loss_everywhere]
    with load(cluster, stage.seed, clients=0, talkers=3, talk=run_chain):
        for _ in range(5):
            time.sleep(rng.choice([2, 4]))
            thin_links(stage, 100)
            stage.inject(rng.choice([faults.power_loss, faults.kill_machine, faults.isolate]), stage.any_machine())
            time.sleep(rng.uniform(1.5, 4))
            if rng.random() < 0.25:
                cluster.heal()
                cluster.settle()  # a keeper that is only starting dies of its notice
                thin_links(stage, 100)
                drain_and_strike(stage)
            else:
                stage.inject(rng.choice(second), stage.target())
            time.sleep(rng.choice([0.8, 3]))
            cluster.heal()
