"""Clients: they submit, wait, cancel and fetch through the `troth` command, and record all of it."""

import contextlib
import json
import random
import re
import subprocess
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Callable, Iterator

import jobs
from checker import ENDED
from cluster import PATIENCE_SECONDS, Cluster, eventually, file_of, remarks
from jobs import Job
from machine import MACHINE_VARIABLES, Machine
from record import Json


def fingerprints(folder: str, pattern: str = "*") -> dict[str, str]:
    return {path.name: jobs.fingerprint(path.read_bytes()) for path in Path(folder).glob(pattern)}


class Client:
    def __init__(self, cluster: Cluster, via: Machine | None = None) -> None:
        self.cluster, self.record, self.via = cluster, cluster.record, via

    def announce(self, job: Job) -> None:
        digest = ""
        if job.kind == "hlu":
            arguments = [word for word in job.arguments() if word != "--no-hints"]
            command = [str(self.cluster.site.build / "bin/troth-hlu-check"), *arguments, "--json"]
            digest = json.loads(subprocess.check_output(command))["digest"]
        if job.input_bytes:
            (self.cluster.client_folder / job.input_name()).write_bytes(job.input_data())
        self.record.add("sent", job=" ".join(job.arguments()), description=asdict(job), digest=digest)

    def offer(self, job: Job, *options: str, seconds: float = 70, checkpoint_ms: int = 100) -> str:
        """One try at submitting an announced job. Gives its id, or nothing."""
        program = self.cluster.site.build / ("bin/troth-hlu" if job.kind == "hlu" else "tests/chaos_job")
        kept = [word for name in MACHINE_VARIABLES for word in ("--keeper-env", name)]
        words = [*options, *kept, "--", program, *job.arguments()]
        answer = self.cluster.troth(
            "submit", *words, via=self.via, seconds=seconds, checkpoint_ms=checkpoint_ms
        )
        name, printed = " ".join(job.arguments()), answer.stdout.strip()
        if printed:
            self.record.add("accepted", job=name, id=printed, via=self.via.name if self.via else "",
                            options=dict(option.partition("=")[::2] for option in options))
        else:
            self.record.add("unanswered", job=name, code=answer.returncode, error=answer.stderr[-300:])
        return printed

    def submit(self, job: Job, *options: str, checkpoint_ms: int = 100, name: str = "") -> str:
        """Submits to a cluster that is able to accept."""
        self.announce(job)
        name = name or f"job-{job.seed}"
        accepted = eventually(lambda: self.offer(job, f"--id={name}", *options, checkpoint_ms=checkpoint_ms))
        self.record.expect("G6.advances", accepted, f"{name} was not accepted")
        return name

    def look(self, name: str) -> Json:
        """The job as `status` shows it, or nothing."""
        return next((job for job in self.cluster.status(self.via).get("jobs", []) if job["id"] == name), {})

    def wait(self, name: str, seconds: float = PATIENCE_SECONDS) -> Json:
        """The job's last report, or nothing if it has not ended in time."""
        asked = self.record.now()
        answer = self.cluster.troth(
            "wait", name, "--json", f"--timeout={seconds}", via=self.via, seconds=seconds + 9
        )
        report: Json = json.loads(answer.stdout) if answer.stdout.endswith("}\n") else {}
        agrees = (answer.returncode == 0) == (report.get("state") == "done") or answer.returncode < 0
        self.record.expect("wait.exit", agrees, f"wait for {name} exited with {answer.returncode}")
        if report.get("state") not in ENDED:
            return {}
        self.cluster.note_report(report, asked, current=False)
        return report

    def fetch(self, report: Json) -> bool:
        """Fetches a result, and puts its text in the report."""
        with tempfile.TemporaryDirectory(dir=self.cluster.site.scratch) as out:
            answer = self.cluster.troth("result", report["id"], "--out", out, via=self.via)
            files = fingerprints(out)
        name = " ".join(report["command"][1:])
        if answer.returncode == 0:
            report["result"] = answer.stdout.removesuffix("\n")
            self.record.add("result", job=name, text=report["result"], files=files)
        else:
            self.record.add("no result", job=name, error=answer.stderr[-300:])
        return answer.returncode == 0

    def send(self, job: Job, name: str, round_: int, is_other: bool = False, is_last_word: bool = False,
             seconds: float = 20) -> str:
        """Gives "kept", "refused" for its bytes, "late", or else what the command said."""
        with tempfile.NamedTemporaryFile(dir=self.cluster.site.scratch) as file:
            Path(file.name).write_bytes(b"other" if is_other else jobs.message(job, round_))
            answer = self.cluster.troth("send", name, f"say-{round_}", file.name, via=self.via, seconds=seconds)
        refusals = [word for text, word in (("other bytes", "refused"), ("has ended", "late")) if text in answer.stderr]
        outcome = "kept" if answer.returncode == 0 else [*refusals, answer.stderr[-300:]][0]
        self.record.add("send", job=" ".join(job.arguments()), round=round_, is_other=is_other,
                        is_last_word=is_last_word, outcome=outcome)
        return outcome

    def follow(self, job: Job, name: str, seconds: float) -> bool:
        """Fetches emitted files for that long. Gives whether that was to the job's end."""
        with tempfile.TemporaryDirectory(dir=self.cluster.site.scratch) as out:
            answer = self.cluster.troth("result", name, "--follow", "--out", out, via=self.via, seconds=seconds)
            files = fingerprints(out, "[!.]*")  # a command that is killed may leave a draft
        state = "done" if answer.returncode == 0 else "".join(re.findall(r"its state is (\w+)", answer.stderr))
        self.record.add("emitted", job=" ".join(job.arguments()), files=files, state=state,
                        announced=re.findall(r"^wrote .*/(.*)$", answer.stderr, re.MULTILINE))
        return bool(state)

    def talk(self, rng: random.Random) -> None:
        job = jobs.talk_job(rng)
        name = self.submit(job, "--timeout=8", f"--machines=1:{rng.randint(1, 2 * len(self.cluster.machines))}")
        self.converse(job, name, rng)

    def converse(self, job: Job, name: str, rng: random.Random) -> None:
        """Sends a job all its messages, some twice or with other bytes too. Meanwhile it fetches files."""
        for round_ in range(job.rounds):
            if rng.random() < 0.3:
                self.send(job, name, round_, seconds=rng.random() * 0.1)
            if not eventually(lambda: self.send(job, name, round_, seconds=8) == "kept"):
                self.record.expect("G6.advances", False, f"{name} took no message {round_}")
                return
            self.cluster.talks[name] = job, round_ + 1
            if rng.random() < 0.2:
                self.send(job, name, round_, is_other=True, seconds=8)
            if rng.random() < 0.5:
                self.follow(job, name, rng.random() * 0.4)
            if rng.random() < 0.08:
                self.hold_awhile(job, name, rng.random() / 2)
            if rng.random() < 0.03:
                eventually(lambda: self.cancel(job, name))
                return
        self.follow(job, name, 8)

    def hold(self, job: Job, name: str) -> bool:
        self.record.add("holding", job=" ".join(job.arguments()))
        answer = self.cluster.troth("hold", name, via=self.via, seconds=8)
        self.record.add("hold", job=" ".join(job.arguments()), code=answer.returncode, error=answer.stderr[-300:])
        return answer.returncode == 0

    def hold_awhile(self, job: Job, name: str, seconds: float) -> None:
        """A fault may leave the job held, until take_stock()."""
        self.hold(job, name)
        time.sleep(seconds)
        self.resume(name)

    def resume(self, name: str) -> None:
        self.record.add("resuming", id=name)
        self.cluster.troth("resume", name, via=self.via, seconds=8)

    def see_through(self, name: str) -> Json:
        """As wait(), for a job that a fault may have left held."""
        report: Json = {}

        def has_ended() -> bool:
            self.resume(name)
            report.update(self.wait(name, 3))
            return bool(report)

        eventually(has_ended)
        return report

    def read_log(self, report: Json) -> list[list[int]]:
        """Every read that a graph job has logged, repeats included."""
        if report["command"][1] != "graph":
            return []
        reads = jobs.parse_reads(self.cluster.troth("logs", report["id"], via=self.via).stdout)
        self.record.add(
            "reads", job=" ".join(report["command"][1:]), reads=sorted({(*read,) for read in reads})
        )
        return reads

    def cancel(self, job: Job, name: str) -> bool:
        self.record.add("cancelling", job=" ".join(job.arguments()))
        answer = self.cluster.troth("cancel", name, via=self.via)
        self.record.add("cancel ended", job=" ".join(job.arguments()), code=answer.returncode,
                        error=answer.stderr[-300:])
        return answer.returncode == 0

    def delete(self, job: Job, name: str) -> None:
        deleted = eventually(lambda: self.cluster.troth("delete", name, via=self.via).returncode == 0)
        self.record.expect("delete", deleted, f"{name} could not be deleted")
        self.record.add("deleted", job=" ".join(job.arguments()))

    def run_somehow(self, job: Job, rng: random.Random, stopping: threading.Event, competing: bool) -> None:
        options = ["--timeout=8"]
        if competing:
            least, most = sorted(rng.randint(1, len(self.cluster.machines) - 1) for _ in range(2))
            options += [f"--machines={least}:{most + rng.randint(0, 1)}", f"--priority={rng.randint(0, 2)}"]
        elif rng.random() < 0.6:
            options.append(f"--machines={rng.randint(1, len(self.cluster.machines))}")
        if rng.random() < 0.05:
            options.append("--no-checkpoints")
        interval = rng.choice([20, 100, 100, 100, 300, 0])
        manner, moment = rng.choice(["plain"] * 5 + ["retry"] * 4 + ["cancel"]), rng.random()
        self.announce(job)
        if manner == "retry":
            options.append(f"--id=job-{job.seed}")
            self.offer(job, *options, seconds=moment * 0.15, checkpoint_ms=interval)
        name = self.offer(job, *options, checkpoint_ms=interval)
        if name and manner == "cancel":
            time.sleep(moment)
            self.cancel(job, name)
        holds = job.seed % 5 == 0 and "--no-checkpoints" not in options
        if name and holds:
            time.sleep(moment / 2)
            self.hold_awhile(job, name, 1 - moment)
        while name and not stopping.is_set():
            if report := self.wait(name, 3):
                if report["state"] == "done":
                    self.fetch(report)
                self.read_log(report)
                return
            if holds:
                self.resume(name)
            time.sleep(0.1)


@contextlib.contextmanager
def load(
    cluster: Cluster, seed: int, clients: int = 3, draw: Callable[[random.Random], Job] = jobs.random_job,
    talkers: int = 1, talk: Callable[[Client, random.Random], None] = Client.talk, competing: bool = False,
) -> Iterator[None]:
    """Keeps clients running random jobs, others talking to theirs, and one asking for the status."""
    stopping = threading.Event()

    def work(index: int) -> None:
        rng = random.Random(f"client {index} of {seed}")
        while not stopping.wait(0.1 if index else 0.4):
            via = rng.choice([None, None, rng.choice(cluster.machines)])
            if index == 0:
                cluster.status(via)
            elif index > clients:
                talk(Client(cluster), rng)
            else:
                Client(cluster, via).run_somehow(draw(rng), rng, stopping, competing)

    def keep_talking(index: int) -> None:
        try:
            work(index)
        except Exception:
            cluster.record.expect("run.complete", False, traceback.format_exc())

    # A job keeps its machines until it has had its messages, so these see it through, even after the load.
    for index in range(talkers):
        cluster.talkers.append(threading.Thread(target=keep_talking, args=[clients + 1 + index], daemon=True))
        cluster.talkers[-1].start()
    with ThreadPoolExecutor(clients + 1) as pool:
        workers = [pool.submit(work, index) for index in range(clients + 1)]
        try:
            yield
        finally:
            stopping.set()
    for worker in workers:
        worker.result()


def let_jobs_end(cluster: Cluster) -> bool:
    """Resumes those that are held. Gives whether every job has ended."""
    status = cluster.status()
    for report in status.get("jobs", []):
        if report.get("held"):
            Client(cluster).resume(report["id"])
    return bool(status) and all(job["state"] in ENDED for job in cluster.latest["jobs"])


def files_in_copy(path: str, text: str) -> dict[str, str] | None:
    """Reads a copy of a result straight from its disk: a line of JSON, the text, then the files."""
    with contextlib.suppress(OSError):
        body = Path(path).read_bytes().partition(b"\n")[2]
        if body.startswith(text.encode()):
            payload = body[len(text) :]
            return {"payload": jobs.fingerprint(payload)} if payload else {}
    return None


def take_stock(cluster: Cluster) -> None:
    """Ends every fault, lets the jobs end, and records what is then left of each."""
    client, record = Client(cluster), cluster.record
    cluster.heal()
    cluster.settle()
    for talker in cluster.talkers:
        talker.join()
    eventually(lambda: let_jobs_end(cluster))
    cluster.settle()
    cluster.status(current=True)
    for report in json.loads(cluster.troth("jobs", "--json").stdout):
        cluster.note_report(report, record.now(), current=True)
        if report["state"] == "done":
            eventually(lambda: client.fetch(report), 30)
        elif report["state"] not in ENDED:
            record.add("why", text=cluster.troth("why", report["id"]).stdout)
        client.read_log(report)
        text = report["result"] or ""
        copies = {file_of(copy): files_in_copy(file_of(copy), text) for copy in report["result_copies"]}
        name = " ".join(report["command"][1:])
        record.add("last seen", job=name, state=report["state"], remarks=remarks(report), copies=copies)
    for name, (job, confirmed) in cluster.talks.items():
        record.expect("G9.kept", client.follow(job, name, 90), f"the files of {name} cannot be fetched")
        for round_ in range(confirmed):
            client.send(job, name, round_, is_other=round_ % 2 == 1, is_last_word=True, seconds=90)

    def leftovers() -> list[object]:
        places = [(machine.pids("node"), machine.files("checkpoints")) for machine in cluster.machines]
        return [left for pids, files in places for left in (*pids, *files)]

    if all(job["state"] in ENDED for job in cluster.latest["jobs"]):
        record.expect("cleans-up", eventually(lambda: not leftovers(), 90), leftovers()[:5])
    for machine in cluster.machines:
        cluster.restart(machine)
    record.expect("keeper.stays", True, "")
    record.add("finished")
