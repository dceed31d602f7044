"""Scenarios for a catalog that goes back, or that is in the site's etcd."""

import shutil
import time
from typing import Callable

from clients import let_jobs_end, load
from cluster import eventually
from leaving_scenarios import LONG_GRACE, send_away
from machine import shell
from stage import Stage, scenario


def strike_etcd(stage: Stage, fault: Callable[[], None]) -> None:
    stage.cluster.record.add("fault", name=f"site_etcd_{fault.__name__}", machine="")
    fault()


@scenario(2, 3, 4, has_site_etcd=True)
def play_site_etcd(stage: Stage) -> None:
    """The site's etcd is killed and paused beside other faults, and twice comes back from a snapshot."""
    rng, cluster, etcd = stage.rng, stage.cluster, stage.cluster.site_etcd
    assert etcd
    with load(cluster, stage.seed):
        for _ in range(2):
            for _ in range(2):
                time.sleep(rng.uniform(0.5, 3))
                strike_etcd(stage, rng.choice([etcd.kill, etcd.pause]))
                stage.inject(rng.choice(stage.faults.harmless()), stage.target())
                time.sleep(rng.choice([0.1, 2, 5]))
                cluster.heal()
            for step in (etcd.take_snapshot, etcd.go_back):
                cluster.settle()
                strike_etcd(stage, step)
                cluster.heal()
                # The coordinator has written back what the etcd lacks by the time that it accepts a job.
                stage.finish(stage.client.submit(stage.job(rounds=20)))


def come_to_rest(stage: Stage) -> None:
    for talker in stage.cluster.talkers:
        talker.join()
    stage.expect("G2.ends", eventually(lambda: let_jobs_end(stage.cluster)), "some jobs never ended")
    stage.cluster.settle()


@scenario(3, 4, 5, grace=LONG_GRACE)
def play_restored_catalog(stage: Stage) -> None:
    """Every catalog goes back to a backup that was taken under load. Machines then fail, and two are replaced."""
    cluster, client, backup = stage.cluster, stage.client, stage.cluster.site.scratch / "backup"
    backup.mkdir()
    with load(cluster, stage.seed):
        time.sleep(stage.rng.uniform(2, 6))
        for machine in stage.machines:
            machine.freeze()
        for machine in stage.machines:
            shell("cp", "--archive", "--sparse=always", machine.folder / "catalog", backup / machine.name)
        cluster.heal()
        cluster.settle()
        time.sleep(6)
    come_to_rest(stage)
    done = [report | {"id": "{id}@{life}".format(**report)} for report in cluster.latest["jobs"]
            if report["state"] == "done"]
    stage.inject(stage.faults.power_loss_everywhere, stage.machines[0])
    for machine in stage.machines:
        shutil.rmtree(machine.folder / "catalog")
        shell("cp", "--archive", "--sparse=always", backup / machine.name, machine.folder / "catalog")
        shell("sync", "--file-system", machine.folder)
    cluster.record.add("went back")
    cluster.has_gone_back = True
    cluster.heal()
    eventually(lambda: cluster.status().get("coordinator"))
    # One that is unfinished again would wait for ever for its messages.
    while cluster.talks:
        name, (job, _) = cluster.talks.popitem()
        for round_ in range(job.rounds):
            if any(report["id"] == name for report in cluster.latest["jobs"]):
                eventually(lambda: client.send(job, name, round_) in ("kept", "late"))
    come_to_rest(stage)
    leavers = stage.rng.sample(stage.machines, 2)
    for _ in leavers:
        cluster.add_machine()
    for leaver in leavers:
        cluster.settle()
        stage.inject(stage.rng.choice(stage.faults.harmless()), stage.any_machine())
        time.sleep(stage.rng.choice([0.1, 3]))
        cluster.heal()
        cluster.settle()
        send_away(stage, [leaver])
    for report in done:
        stage.expect("set-aside", eventually(lambda: client.fetch(report), 30), f"{report['id']} has no result")
