"""Scenarios for the other ways in: the Python package, and `troth run --resume`."""

import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import jobs
from clients import Client, fingerprints, load
from cluster import PATIENCE_SECONDS, eventually
from machine import MACHINE_VARIABLES, Machine
from stage import Stage, scenario

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
import troth  # noqa: E402


def talk_in_python(joined: troth.Cluster, client: Client, rng: random.Random) -> None:
    job, record = jobs.talk_job(rng), client.record
    name, words = f"job-{job.seed}", " ".join(job.arguments())
    client.announce(job)
    future = joined.submit(client.cluster.site.build / "tests/chaos_job", *job.arguments(), id=name,
                           env={"TROTH_CHECKPOINT_MS": "100"},
                           options=[f"--keeper-env={variable}" for variable in MACHINE_VARIABLES])
    record.add("accepted", job=words, id=name, via="")
    for round_ in range(job.rounds):
        future.send(f"say-{round_}", jobs.message(job, round_))
        client.cluster.talks[name] = job, round_ + 1
        if rng.random() < 0.5:
            file = f"told-{round_}-0"
            told = {file: jobs.fingerprint(future.read(file, timeout=PATIENCE_SECONDS))}
            record.add("emitted", job=words, files=told, state="", announced=[])
        if rng.random() < 0.05:
            record.add("cancelling", job=words)
            if future.cancel():
                record.add("cancel ended", job=words, code=0, error="")
                return
    files = [(file.name, jobs.fingerprint(file.read())) for file in future.emitted(PATIENCE_SECONDS)]
    result = future.result(PATIENCE_SECONDS)
    record.add("emitted", job=words, files=dict(files), state="done", announced=[file for file, _ in files])
    record.add("result", job=words, text=result.text, files=dict(files))


@scenario(3, 4, 5)
def play_python(stage: Stage) -> None:
    """Three threads talk to their jobs through one `Cluster`, and no call may raise for a passing fault."""
    rng, cluster = stage.rng, stage.cluster
    contacts = [machine.contact for machine in stage.machines]
    with troth.Cluster.join(cluster.client_folder, connect=contacts, command=cluster.site.troth) as joined:
        with load(cluster, stage.seed, clients=1, talkers=3, talk=lambda *rest: talk_in_python(joined, *rest)):
            for _ in range(6):
                time.sleep(rng.uniform(1, 4))
                stage.inject(rng.choice(stage.faults.harmless()), stage.target())
                time.sleep(rng.choice([0.1, 0.8, 3]))
                cluster.heal()
        for talker in cluster.talkers:
            talker.join()


class ResumedRun:
    """One `troth run --resume`, once it has submitted its job."""

    def __init__(self, stage: Stage, job: jobs.Job, out: Path) -> None:
        self._site, self._job = stage.cluster.site, job
        self._folder = Path(tempfile.mkdtemp(dir=self._site.scratch))
        command = [str(self._site.troth), "run", f"--machines={stage.rng.randint(1, 3)}", "--nodes=1", "--workers=1"]
        command += ["--memory=1G", f"--out={out}", f"--checkpoint-dir={stage.machines[0].disk}/saved", "--resume=study"]
        command += ["--continue", "--", str(self._site.build / "tests/chaos_job"), *job.arguments()]
        self.process = subprocess.Popen(command, env=os.environ | {"TMPDIR": str(self._folder)}, text=True,
                                        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        eventually(lambda: self.process.poll() is not None or list(self._folder.glob("*/receipts/*.life")), pause=0.02)
        (self._receipt,) = self._folder.glob("*/receipts/*.life")

    def parts(self) -> list[int]:
        found = subprocess.run(["pgrep", "--full", f"{self._folder}/"], stdout=subprocess.PIPE)
        return [int(pid) for pid in found.stdout.split()]

    def send(self, round_: int) -> bool:
        """Gives whether that was confirmed, or the run has ended."""
        words = [f"--dir={self._receipt.parents[1]}", "--timeout=3", self._receipt.stem, f"say-{round_}", "-"]
        sent = subprocess.run([str(self._site.troth), "send", *words], input=jobs.message(self._job, round_))
        return sent.returncode == 0 or self.process.poll() is not None


@scenario(1)
def play_resumed_runs(stage: Stage) -> None:
    """`troth run --resume` loses keepers, is terminated and is killed. No message is sent again once confirmed."""
    rng, record, out = stage.rng, stage.cluster.record, stage.cluster.site.scratch / "out"
    job = stage.job("talk", 12, width=3, nap_ms=rng.choice([0, 60, 300]))
    run = ResumedRun(stage, job, out)
    for round_ in range(job.rounds):
        while rng.random() < 0.4:
            time.sleep(rng.choice([0, 0.05, 0.5]) * rng.random())
            how = rng.choice([signal.SIGTERM, signal.SIGKILL])
            record.add("fault", name=f"{how.name.lower()}_to_a_run", machine="")
            run.process.send_signal(how)
            run.process.communicate(timeout=PATIENCE_SECONDS)
            stage.expect("cleans-up", eventually(lambda: not run.parts()), "processes of a run remain")
            run = ResumedRun(stage, job, out)
        if rng.random() < 0.2 and (parts := run.parts()):
            record.add("fault", name="kill_part_of_a_run", machine="")
            Machine.send([rng.choice(parts)], signal.SIGKILL)
        stage.expect("G6.advances", eventually(lambda: run.send(round_)), f"message {round_} was refused")
    end = run.process.communicate(timeout=PATIENCE_SECONDS)[0].strip(), run.process.returncode
    stage.expect("G4.result", end == (str(jobs.digest(job)), 0), end)
    stage.expect("G9.kept", fingerprints(str(out), "[!.]*") == jobs.emitted_files(job), fingerprints(str(out)))
