"""Every feature at once: chains of jobs that talk, form groups, evict and give way to each other."""

import dataclasses
import random
import signal
import time

import jobs
from clients import Client, fingerprints, load
from cluster import eventually
from giving_way_scenarios import drain_and_strike
from jobs import Job
from stage import Stage, scenario

DRAIN_SECONDS = 25  # a keeper that stops later may have been cut short by its grace


def draw_link(rng: random.Random) -> Job:
    """Most are small. The others evict, and the largest have their results in segments."""
    mebibytes = rng.choices([rng.randint(1, 6), rng.randint(30, 50), rng.randint(66, 90)], [6, 2, 2])[0]
    return Job("medley", rng.getrandbits(48), rng.randint(1, 3), mebibytes, rng.choice([0, 20, 400]),
               input_bytes=rng.choice([1, 5000, 3 << 20]))


def run_chain(client: Client, rng: random.Random) -> None:
    """Submits jobs that each read the last one's file, and only then gives them their messages."""
    cluster, record = client.cluster, client.record
    chain: dict[str, Job] = {}
    writers = []
    for _ in range(rng.choice([1, 2, 2, 3])):
        job, most = draw_link(rng), rng.choice([1, 2, len(cluster.machines)])
        options = ["--timeout=8", f"--priority={rng.choice([-1, 0, 0, 1, 2])}", f"--machines=1:{most}"]
        if chain:  # a local file has that name too, and must not be taken
            source = list(chain)[-1]
            job = dataclasses.replace(job, source_sum=jobs.sum_of_parts(jobs.medley_file(chain[source])))
            options.append(f"--input={job.input_name()}=@{source}/payload")
        elif rng.random() < 0.5:
            options.append(f"--shared-input={job.input_name()}")
        if rng.random() < 0.3:
            writers.append(job)
            options.append(f"--out={cluster.client_folder}/out-{job.seed}")
        chain[client.submit(job, *options, checkpoint_ms=rng.choice([0, 100, 500]))] = job
    for source in list(chain)[:-1]:
        record.expect("chain.source", cluster.troth("delete", source, seconds=8).returncode != 0, source)
    broken_at = ""
    for name, job in chain.items():
        if broken_at:
            record.add("doomed", job=" ".join(job.arguments()), promise="chain.named", naming=broken_at)
        else:
            client.converse(job, name, rng)
        state = client.see_through(name).get("state")
        record.expect("G2.ends", bool(state), "" if state else f"no end of {client.look(name)}")
        if broken_at:
            record.expect("chain.named", state == "failed", f"{name} is {state} without its source")
        if state == "done" and job in writers:
            written = fingerprints(f"{cluster.client_folder}/out-{job.seed}", "[!.]*")
            right = written == jobs.result_files(job) | jobs.emitted_files(job)
            record.expect("G5.out", right, "" if right else f"{name} wrote {written}: {client.look(name).get('out')}")
        broken_at = "" if state == "done" else name


def replace_with_notice(stage: Stage) -> None:
    """Half of the machines drain, and never see their disks again."""
    stage.cluster.settle()
    leavers = stage.rng.sample(stage.machines, len(stage.machines) // 2)
    keepers = [machine.keeper for machine in leavers if machine.keeper]
    stage.cluster.record.add("notice", machines=[machine.name for machine in leavers])
    for keeper in keepers:
        keeper.send_signal(signal.SIGTERM)
    drained = eventually(lambda: all(keeper.poll() == 0 for keeper in keepers), DRAIN_SECONDS)
    for machine in leavers:
        stage.inject(stage.faults.empty_disk if drained else stage.faults.power_loss, machine)


@scenario(3, 4, 4, 5, 6, nodes=1, memory="32M", disk_gib=8)
def play_medley(stage: Stage) -> None:
    """Chained jobs talk, form groups, evict, are held and preempt each other, while machines fail and drain."""
    rng, cluster, faults = stage.rng, stage.cluster, stage.faults
    with load(cluster, stage.seed, clients=0, talkers=3, talk=run_chain):
        for _ in range(8):
            time.sleep(rng.choice([0.5, 2, 6]))
            kind = rng.random()
            if kind < 0.15:
                cluster.settle()
                stage.inject(faults.empty_disk, stage.target())
            elif kind < 0.3:
                replace_with_notice(stage)
            elif kind < 0.45:
                cluster.settle()
                drain_and_strike(stage)
            else:
                for _ in range(rng.choice([1, 1, 2])):
                    stage.inject(rng.choice(faults.harmless()), stage.target())
                    time.sleep(rng.random())
            time.sleep(rng.choice([0.1, 0.8, 3]))
            cluster.heal()
        cluster.settle()
        stage.inject(faults.corrupt_kept_files, stage.target())
