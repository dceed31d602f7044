"""What is done to the cluster while the clients work. Each plan repeats its episode until the time is up."""

import shutil
import signal
import threading
import time
from dataclasses import dataclass, field
from typing import Callable

from cluster import eventually
from distance import move_apart
from giving_way_scenarios import drain_and_strike
from leaving_scenarios import await_departure, give_notice
from machine import Machine, shell
from record import Json
from script import Diet
from stage import Stage
from young_scenarios import thin_links

EVERY_LANGUAGE = ["job", "job", "cpp", "cpp c fortran", "fortran c fortran mpi"]


def linger(stage: Stage, *seconds: float) -> None:
    time.sleep(stage.rng.choice(seconds) * stage.rng.uniform(0.6, 1.4))


def any_faults(stage: Stage) -> None:
    """Up to three that overlap, a drain, or the loss of a disk."""
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults
    linger(stage, 1, 3, 5)
    match rng.choices(["passing", "drain", "scrap", "old", "empty"], [12, 2, 1, 1, 1])[0]:
        case "passing":
            for _ in range(rng.choice([1, 1, 2, 3])):
                stage.inject(rng.choice(faults.harmless()), stage.target())
                linger(stage, 0.1, 1, 2, 5)
        case "drain":
            cluster.settle()
            drain_and_strike(stage)
        case "scrap":
            cluster.settle()
            leaver = stage.target()
            await_departure(stage, give_notice(stage, [leaver]))
            stage.inject(faults.empty_disk, leaver)
            cluster.heal()
            cluster.settle()
        case kind:
            victim = stage.target()
            cluster.settle()
            if kind == "old":
                victim.remember_disk()
                linger(stage, 3)
                cluster.settle()
            stage.inject(faults.old_disk if kind == "old" else faults.empty_disk, victim)
            linger(stage, 0.1, 3)
            cluster.heal()
            cluster.settle()
    cluster.heal()


def losses(stage: Stage) -> None:
    """Machines go one after another, and most of them still run. Thin links keep copies on their way."""
    rng, faults = stage.rng, stage.faults
    linger(stage, 2, 4)
    if rng.random() < 0.7:
        thin_links(stage, rng.choice([20, 50]))
    ways = [faults.power_loss, faults.kill_machine, faults.isolate, faults.isolate, faults.pause_machine,
            faults.pause_keeper, faults.kill_node]
    for _ in range(rng.choice([1, 2, 2, 3])):
        stage.inject(rng.choice(ways), stage.target())
        linger(stage, 1, 3, 5)
    if rng.random() < 0.15:
        stage.inject(faults.power_loss_everywhere, stage.machines[0])
    stage.cluster.heal()


def long_outage(stage: Stage) -> None:
    """Longer than any client's patience, and than most jobs have run. It takes two machines, or all."""
    faults = stage.faults
    linger(stage, 8)
    fault = stage.rng.choice([faults.power_loss, faults.pause_machine, faults.isolate])
    for machine in stage.rng.choice([stage.machines, stage.machines[:2], stage.machines[:2]]):
        stage.inject(fault, machine)
    time.sleep(70)
    stage.cluster.heal()


def make_noise(machine: Machine, stopping: threading.Event) -> None:
    """Stops its nodes for 3 ms in every 10."""
    while not stopping.is_set():
        pids = machine.pids("node")
        for _ in range(50):
            machine.send(pids, signal.SIGSTOP)
            time.sleep(0.003)
            machine.send(pids, signal.SIGCONT)
            time.sleep(0.007)


def noise(stage: Stage) -> None:
    """Some machines are noisy, so that they rest, and then any machine fails."""
    stopping, faults = threading.Event(), stage.faults
    noisy = stage.rng.sample(stage.machines, 3)
    stage.cluster.record.add("noise", machines=[machine.name for machine in noisy])
    threads = [threading.Thread(target=make_noise, args=[machine, stopping], daemon=True) for machine in noisy]
    for thread in threads:
        thread.start()
    linger(stage, 4, 7)
    stage.inject(stage.rng.choice([faults.kill_node, faults.power_loss, faults.isolate, faults.kill_keeper,
                                   faults.reset_connections]), stage.target())
    linger(stage, 3, 5)
    stopping.set()
    for thread in threads:
        thread.join()
    stage.cluster.heal()


def restored_catalog(stage: Stage) -> None:
    """Every machine loses power under load, and returns with a catalog that is some seconds old."""
    cluster, backup = stage.cluster, stage.cluster.site.scratch / "backup"
    linger(stage, 3, 6)
    cluster.settle()
    shutil.rmtree(backup, ignore_errors=True)
    backup.mkdir()
    for machine in stage.machines:
        machine.freeze()
    saved = cluster.record.now()
    for machine in stage.machines:
        shell("cp", "--archive", "--sparse=always", machine.folder / "catalog", backup / machine.name)
    cluster.heal()
    linger(stage, 2, 6)
    stage.inject(stage.faults.power_loss_everywhere, stage.machines[0])
    for machine in stage.machines:
        shutil.rmtree(machine.folder / "catalog")
        shell("cp", "--archive", "--sparse=always", backup / machine.name, machine.folder / "catalog")
        shell("sync", "--file-system", machine.folder)
    cluster.record.add("went back", to=saved, since=cluster.record.now(), is_known=False)
    cluster.has_gone_back = True
    cluster.heal()
    cluster.settle()


def restored_disks(stage: Stage) -> None:
    """Every disk goes back at once, so only the jobs' --out folders know of the lost past."""
    cluster = stage.cluster
    linger(stage, 2, 4)
    cluster.settle()
    for machine in stage.machines:
        machine.freeze()
    saved = cluster.record.now()
    for machine in stage.machines:
        machine.remember_disk()
    linger(stage, 5, 9)
    stage.inject(stage.faults.power_loss_everywhere, stage.machines[0])
    for machine in stage.machines:
        stage.inject(stage.faults.old_disk, machine)
    cluster.record.add("went back", to=saved, since=cluster.record.now(), is_known=False, loses_results=True)
    cluster.has_gone_back = True
    cluster.heal()
    cluster.settle()


def restored_etcd(stage: Stage) -> None:
    """The site's etcd goes back while a machine is away, which may still run. The operator goes on from there."""
    cluster, faults, etcd = stage.cluster, stage.faults, stage.cluster.site_etcd
    assert etcd
    linger(stage, 3, 6)
    saved = cluster.record.now()
    etcd.take_snapshot()
    etcd.heal()
    linger(stage, 3, 7)
    stage.inject(stage.rng.choice([faults.pause_keeper, faults.pause_machine, faults.power_loss]), stage.target())
    stage.inject(faults.kill_keeper, cluster.coordinator())
    since = cluster.record.now()
    etcd.go_back()
    etcd.heal()
    for machine in stage.machines:
        if not machine.keeper:
            cluster.restart(machine)
    url = etcd.keeper_options[0].partition("=")[2]
    stage.expect("forget", eventually(lambda: cluster.troth("forget", "--force", url).returncode == 0, 60), url)
    cluster.record.add("went back", to=saved, since=since, is_known=True)
    cluster.has_gone_back = True
    linger(stage, 0.1, 3)
    cluster.heal()
    cluster.settle()


@dataclass(frozen=True)
class Plan:
    episodes: list[Callable[[Stage], None]]
    machines: tuple[int, ...]
    fixed: Json = field(default_factory=dict)  # what of the shape is not drawn
    diet: Diet = Diet()
    clients: list[str] = field(default_factory=lambda: EVERY_LANGUAGE)
    prepare: Callable[[Stage], None] = lambda _: None


ERAS = Diet(clocks=0.9, long_steps=0.1, lengths=(10, 15, 50)), ["job"] * 4 + ["cpp c fortran"]
PLANS = {
    "mixed": Plan([any_faults], (3, 4, 5, 6)),
    "losses": Plan([losses], (6, 7), {"has_site_etcd": True, "workers": 3},
                   Diet(long_steps=0.15, hoards=3, hoard_mebibytes=40), ["job", "cpp mpi", "fortran c"]),
    "tight": Plan([any_faults, losses], (4, 5), {"memory": "48M", "nodes": 1, "workers": 2, "disk_gib": 8},
                  Diet(hoards=1.5, hoard_mebibytes=110), ["job", "cpp", "job fortran"]),
    "pair": Plan([losses], (2,), {}, Diet(long_steps=0.1), ["job cpp", "c fortran mpi"]),
    "outage": Plan([long_outage], (5, 6), {}, Diet(lengths=(90,)), ["cpp", "c", "fortran job"]),
    "far": Plan([noise], (10,), {"nodes": 1, "workers": 4}, Diet(long_steps=0.02, meshes=12), ["job cpp"],
                lambda stage: move_apart(stage.machines, 1.5)),
    "restored": Plan([restored_catalog], (3, 4, 5), {}, *ERAS),
    "rewound": Plan([restored_disks], (3, 4), {}, *ERAS),
    "forgotten": Plan([restored_etcd], (4, 5), {"has_site_etcd": True}, *ERAS),
}
