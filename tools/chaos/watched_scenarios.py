"""Scenarios in which people watch: `why`, `logs`, `trace` and the dashboard must neither harm a job nor lie."""

import contextlib
import http.client
import json
import pathlib
import random
import re
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterator

from checker import ENDED
from jobs import Job
from machine import shell
from record import Json
from spread_scenarios import HLU_OPTIONS, harass, hlu_job
from stage import Stage, scenario

COMMAND_SECONDS = 150
JOB_INFO = re.compile(r'troth_job_info\{job_id="([^"]*)".*?state="(\w+)"')


def get_metrics(server: http.client.HTTPConnection, token: str = "") -> tuple[int, str]:
    with contextlib.closing(server):
        server.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"} if token else {})
        answer = server.getresponse()
        return answer.status, answer.read().decode()


class Audience:
    """Asks about the job that it follows. No job that it watches has a deadlock."""

    def __init__(self, stage: Stage, link: str, kept: pathlib.Path) -> None:
        self.stage, self.cluster, self.expect = stage, stage.cluster, stage.expect
        self.address = link.strip().removeprefix("https://").removesuffix("/")
        self.token = (kept / "token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=kept / "certificate.pem")
        self.job = "none"
        self.ends_shown: set[tuple[str, str]] = set()
        self.rng = random.Random(f"audience {stage.seed}")
        self.stranger = self.cluster.site.scratch / "stranger"
        shell(self.cluster.site.troth, "credentials", self.stranger)

    def follow(self, job: Job) -> None:
        self.job = f"job-{job.seed}"

    def command(self, verb: str, name: str, *words: object) -> subprocess.CompletedProcess[str]:
        answer = self.cluster.troth(verb, name, *words, seconds=COMMAND_SECONDS)
        self.expect("watch.answers", answer.returncode in (0, 1), f"{verb} ended with {answer.returncode}")
        return answer

    def ask_why(self) -> None:
        text = self.command("why", self.job).stdout
        self.expect("watch.true", "wait for each other" not in text, text)

    def fetch_trace(self) -> None:
        name, path = self.job, self.cluster.site.scratch / "trace.json"
        self.command("logs", name)
        if self.command("trace", name, "--out", path, "--max-tasks=20000").returncode != 0:
            return
        events: list[Json] = []
        with contextlib.suppress(ValueError):
            events = json.loads(path.read_text())["traceEvents"]
        self.expect("watch.true", bool(events), f"the trace of {name} is not JSON")

    def get(self, token: str) -> tuple[int, str]:
        return get_metrics(http.client.HTTPSConnection(self.address, timeout=COMMAND_SECONDS, context=self.tls), token)

    def scrape(self) -> None:
        self.ends_shown |= {shown for shown in JOB_INFO.findall(self.get(self.token)[1]) if shown[1] in ENDED}
        code, text = self.get(self.rng.choice(["", "0" * len(self.token)]))
        self.expect("access", code != 200 and "troth_" not in text, f"no token gave {code}: {text[:200]}")

    def ask_as_stranger(self) -> None:
        """Asks a keeper for its metrics, with no certificate or with one of another cluster."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if self.rng.random() < 0.5:
            context.load_cert_chain(self.stranger / "member.pem", self.stranger / "member.key")
        keeper = self.rng.choice(self.cluster.machines).contact
        try:
            answer = str(get_metrics(http.client.HTTPSConnection(keeper, timeout=3, context=context)))
        except (OSError, http.client.HTTPException) as refusal:
            self.expect("access", True, refusal)
        else:
            self.expect("access", False, f"{keeper} answered a stranger: {answer[:200]}")

    def check_ends(self) -> None:
        self.scrape()
        ends = {(job["id"], job["state"]) for job in self.cluster.status().get("jobs", [])}
        self.expect("watch.true", bool(self.ends_shown) and self.ends_shown <= ends, (self.ends_shown, ends))


@contextlib.contextmanager
def watching(stage: Stage) -> Iterator[Audience]:
    cluster, stopping = stage.cluster, threading.Event()
    kept = cluster.client_folder / "dashboard"
    command = [str(cluster.site.troth), "dashboard", "--dir", str(cluster.client_folder), "--keep", str(kept)]
    command += [f"--connect={machine.contact}" for machine in cluster.machines]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dashboard:
        assert dashboard.stdout
        audience = Audience(stage, dashboard.stdout.readline(), kept)
        habits: list[tuple[Callable[[], None], float]] = [
            *[(audience.ask_why, 0.01)] * 3,
            (audience.fetch_trace, 1),
            (audience.scrape, 0.2),
            (audience.ask_as_stranger, 1),
        ]

        def repeat(index: int) -> None:
            act, pause = habits[index]
            while not stopping.wait(pause):
                act()

        try:
            with ThreadPoolExecutor(len(habits)) as pool:
                watchers = pool.map(repeat, range(len(habits)))
                try:
                    yield audience
                finally:
                    stopping.set()
                list(watchers)
            audience.check_ends()
        finally:
            dashboard.kill()


def expect_sound_report(stage: Stage, report: Json) -> None:
    work = report["work_seconds"] - report["restored_work_seconds"]
    parts = [work, report["network_seconds"], report["idle_seconds"]]
    whole = report["workers"] * report["run_seconds"]
    sound = min(parts) >= 0 and abs(sum(parts) - whole) <= 0.02 * whole + 0.01
    stage.expect("report", sound, f"{parts} of {report['id']} do not add up to {whole}")


@scenario(1, 2, 3, 4)
def play_watched(stage: Stage) -> None:
    """With no fault, traced jobs are asked about without pause. Each ends in its first attempt."""
    jobs = [stage.job("tree", 12, width=15), stage.job(rounds=200, width=24, nap_ms=0)]
    with watching(stage) as audience:
        for job in [*jobs, hlu_job(stage, stage.rng.choice(HLU_OPTIONS))]:
            audience.follow(job)
            report = stage.finish(stage.client.submit(job, "--trace"))
            stage.expect("watch.harmless", report["attempts"] == 1, report)
            expect_sound_report(stage, report)


@scenario(2, 3, 4, 5)
def play_watched_faults(stage: Stage) -> None:
    """The same audience stays through any harmless fault."""
    jobs = [stage.job(rounds=400, width=12, nap_ms=5), stage.job("tree", 32, width=16)]
    with watching(stage) as audience:
        for job in jobs:
            audience.follow(job)
            expect_sound_report(stage, harass(stage, job, stage.faults.harmless(), 6, "--trace"))
