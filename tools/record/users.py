"""The clients. They judge nothing: all that they send and get goes into the record, under its job's `tag`."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Callable, Iterator

import script
from checker import ENDED
from clients import fingerprints
from cluster import PATIENCE_SECONDS, Cluster, eventually
from jobs import fingerprint
from machine import MACHINE_VARIABLES, Machine
from record import Json
from script import Diet, Order

MPI_RANKS = 2
MPIRUN = ["nice", "mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "btl",
          "self,vader", "--mca", "oob_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", "1", "-n", str(MPI_RANKS)]
HASTY = Diet(long_steps=0, hoards=0, clocks=0.5, meshes=0.5, lengths=(4, 9))  # for urgent jobs
KEEPER_VARIABLES = [f"--keeper-env={name}" for name in MACHINE_VARIABLES]


def tag_of(report: Json) -> str:
    """The MPI example takes a number first, and ignores what follows."""
    return next(str(word) for word in report["command"][1:] if word.startswith("t"))


class Users:
    def __init__(self, cluster: Cluster, programs: Path, seed: int, diet: Diet) -> None:
        self.cluster, self.record, self.programs, self.seed, self.diet = cluster, cluster.record, programs, seed, diet
        self.deadline = float("inf")  # for every job, once the faults have ended
        self._scripts: dict[str, list[Order]] = {}
        self._holding: set[str] = set()
        self._orphans: set[str] = set()  # those whose drivers have gone
        self._numbers = itertools.count()
        self._stopping, self._finished = threading.Event(), threading.Event()
        (cluster.client_folder / "peers").write_text("".join(f"{each.contact}\n" for each in cluster.machines))

    @contextlib.contextmanager
    def at_work(self, languages: list[str]) -> Iterator[None]:
        """There is a client for each entry, which names the languages that it draws from. Faults end within."""
        clients = [self._repeat(f"{index} {names}", self._stopping, self._client(names.split(), self.diet))
                   for index, names in enumerate(languages)]
        clients.append(self._repeat("hasty", self._stopping, self._client(["job", "job", "c", "cpp"], HASTY)))
        clients.append(self._repeat("meddler", self._stopping, self._meddle))
        caretaker = self._repeat("caretaker", self._finished, self._look_after)
        yield
        self._stopping.set()
        self.deadline = time.monotonic() + PATIENCE_SECONDS
        for client in clients:
            client.join()
        eventually(lambda: not self._unfinished(), self.deadline - time.monotonic())
        self._finished.set()
        caretaker.join()

    def _repeat(self, name: str, until: threading.Event, turn: Callable[[random.Random], None]) -> threading.Thread:
        def work() -> None:
            rng = random.Random(f"{name} {self.seed}")
            try:
                while not until.wait(0.3):
                    turn(rng)
            except Exception:
                self.record.expect("run.complete", False, traceback.format_exc())

        thread = threading.Thread(target=work, daemon=True)
        thread.start()
        return thread

    def _client(self, languages: list[str], diet: Diet) -> Callable[[random.Random], None]:
        def turn(rng: random.Random) -> None:
            language, tag = rng.choice(languages), f"t{next(self._numbers)}"
            self._scripts[tag] = [] if language == "mpi" else script.draw(rng, language, diet)
            count = len(self.cluster.machines)
            widths = ["1:2", "2", "2:3", "1:3", f"1:{count}", f"2:{count}"] if count < 9 else [f"1:{count}"]
            options = [f"--machines={rng.choice(widths)}", f"--priority={rng.choice([0, 0, 0, 0, 1, 5])}"]
            if diet is HASTY:
                self._stopping.wait(rng.uniform(0, 3 if count < 9 else 15))
                options = [f"--machines={rng.choice(['1', '1', '2'])}", "--priority=9"]
            (self._submit if language == "job" else self._drive)(rng, language, tag, options)

        return turn

    def _unfinished(self) -> list[Json]:
        return [report for report in self.cluster.latest.get("jobs", []) if report["state"] not in ENDED]

    def _ask(self, verb: str, tag: str, *words: object, seconds: float = 20, **more: object) -> Json:
        asked = self.record.now()
        answer = self.cluster.troth(verb, *words, seconds=seconds)
        event = {"tag": tag, "asked": asked, "code": answer.returncode, "out": answer.stdout,
                 "error": answer.stderr[-600:], **more}
        if verb == "result":
            event["files"] = fingerprints(str(words[2]), "[!.]*")
        elif verb == "wait" and (out := self._folder(tag) / "out").exists():
            event["files"] = fingerprints(str(out), "[!.]*")
        self.record.add(f"{verb} answer", **event)
        return event

    def _folder(self, tag: str) -> Path:
        return self.cluster.site.scratch / tag

    def _announce(self, tag: str, language: str, **more: object) -> Path:
        self.record.add("script", tag=tag, language=language, orders=self._scripts[tag], **more)
        self._folder(tag).mkdir()
        (path := self._folder(tag) / "script").write_text(script.text_of(self._scripts[tag]))
        return path

    def _submit(self, rng: random.Random, language: str, tag: str, options: list[str]) -> None:
        options += [f"--out={self._folder(tag) / 'out'}"] * (rng.random() < 0.7)
        path = self._announce(tag, language, options=options)
        options += [f"--id={tag}", f"--env=RECORD_JOB={tag}", *KEEPER_VARIABLES]
        words = [*options, "--timeout=10", "--", self.programs / "cpp", tag, path]
        while self._ask("submit", tag, *words, seconds=rng.choice([0.05, 20, 20, 20]))["code"] != 0:
            if time.monotonic() > self.deadline:
                return
            time.sleep(0.2)
        while time.monotonic() < self.deadline:
            if rng.random() < 0.3:
                self.fetch(tag, tag, "--follow", seconds=rng.uniform(0.1, 3))
            answer = self._ask("wait", tag, tag, "--json", "--timeout=4")
            if answer["out"].endswith("}\n") and json.loads(answer["out"])["state"] in ENDED:
                self.fetch(tag, tag)
                return
            if "gone back" in answer["error"]:
                return
            time.sleep(0.1)

    def fetch(self, tag: str, name: str, *options: str, seconds: float = 20) -> bool:
        with tempfile.TemporaryDirectory(dir=self.cluster.site.scratch) as out:
            return not self._ask("result", tag, name, "--out", out, *options, seconds=seconds, name=name)["code"]

    def _drive(self, rng: random.Random, language: str, tag: str, options: list[str]) -> None:
        options += ["--hold-after=2"] * (rng.random() < 0.4)
        turns, doom = rng.choice([300, 3000, 8000]), rng.uniform(0.5, 9) if rng.random() < 0.06 else float("inf")
        path = self._announce(tag, language, options=options, turns=turns, ranks=MPI_RANKS)
        folder, program = path.parent, str(self.programs / language)
        (folder / "files").mkdir()
        variables = {"TROTH_CLUSTER": str(self.cluster.client_folder), "TROTH_COMMAND": str(self.cluster.site.troth),
                     "TROTH_SUBMIT": " ".join(options + KEEPER_VARIABLES), "TROTH_OUT": str(folder / "files"),
                     "RECORD_JOB": tag, "TMPDIR": str(folder), **rng.choice([{}, {"TROTH_CHECKPOINT_MS": "150"}])}
        command = [*MPIRUN, program, str(turns), tag] if language == "mpi" else [program, tag]
        with path.open() as orders, (folder / "answers").open("w") as out, (folder / "errors").open("w") as errors:
            driver = subprocess.Popen(command, env=os.environ | variables, stdin=orders, stdout=out, stderr=errors,
                                      start_new_session=True)
        doom += time.monotonic()
        while not eventually(lambda: driver.poll() is not None, 0.5, pause=0.05):
            if time.monotonic() > self.deadline:
                self.record.add("driver stuck", tag=tag, reports=self._unfinished())
                driver.kill()
            elif language != "mpi" and time.monotonic() > doom:
                self.record.add("driver killed", tag=tag)
                driver.kill()
            elif language != "mpi" and rng.random() < 0.02:
                self.record.add("driver paused", tag=tag)
                driver.send_signal(signal.SIGSTOP)
                time.sleep(rng.choice([1, 4]))
                driver.send_signal(signal.SIGCONT)
        self._orphans.add(tag)
        text = (folder / "answers").read_text()
        self.record.add("driver ended", tag=tag, code=driver.returncode, error=(folder / "errors").read_text()[-900:],
                        out=fingerprint(text.encode()) if language == "mpi" else text, lines=text.count("\n"),
                        files=fingerprints(str(folder / "files"), "[!.]*"))
        shutil.rmtree(folder / "files", ignore_errors=True)

    def _meddle(self, rng: random.Random) -> None:
        """Holds a job for a while, or sends one a message that it may have had."""
        self._stopping.wait(rng.uniform(0, 3))
        if not (reports := self._unfinished()):
            return
        report = rng.choice(reports)
        if rng.random() < 0.5:
            return self._send(rng, report, "")
        tag, name = tag_of(report), "{id}@{life}".format(**report)
        self._holding.add(tag)
        self._ask("hold", tag, name, seconds=12)
        self._stopping.wait(rng.choice([0, 0.5, 3]))
        self._resume(report)
        self._holding.remove(tag)

    def _resume(self, report: Json) -> None:
        self.record.add("resuming", tag=tag_of(report))
        self._ask("resume", tag_of(report), "{id}@{life}".format(**report), seconds=8)

    def _send(self, rng: random.Random, report: Json, awaited: str) -> None:
        """Each try has other bytes."""
        tag, head = tag_of(report), rng.getrandbits(60)
        orders = [order for order in self._scripts[tag] if order.verb == "receive"]
        if not orders:
            return
        order = rng.choice([order for order in orders if f"m{order.salt}" in awaited] or orders)
        with tempfile.NamedTemporaryFile(dir=self.cluster.site.scratch) as file:
            Path(file.name).write_bytes(script.row(head, order.words))
            self._ask("send", tag, "{id}@{life}".format(**report), f"m{order.salt}", file.name,
                      seconds=rng.choice([0.03, 5, 5, 5]), id=order.id, head=head)

    def _look_after(self, rng: random.Random) -> None:
        """Sends the messages that jobs lack, and frees any that a fault has left held."""
        via: Machine | None = rng.choice([None, rng.choice(self.cluster.machines)])
        if not self.cluster.status(via).get("coordinator"):
            return
        for report in self._unfinished():
            tag = tag_of(report)
            if report["messages"] < sum(order.verb == "receive" for order in self._scripts[tag]):
                self._send(rng, report, report["note"] + report["waiting"])
            if "driver is silent" in report["waiting"]:
                if tag in self._orphans and self.cluster.has_gone_back:  # it had ended, in the lost past
                    self._ask("cancel", tag, "{id}@{life}".format(**report))
            elif report["held"] and tag not in self._holding:
                self._resume(report)

    def take_stock(self) -> None:
        """Records what is left of each job."""
        for report in json.loads(self.cluster.troth("jobs", "--json").stdout):
            tag, name = tag_of(report), "{id}@{life}".format(**report)
            why = "" if report["state"] in ENDED else self.cluster.troth("why", name).stdout
            self.record.add("last seen", tag=tag, report=report, why=why)
            if report["state"] == "done":
                eventually(lambda: self.fetch(tag, name), 30)
                self._ask("wait", tag, name, "--json", "--timeout=20")
        for each in self.cluster.status().get("set_aside", []):
            if each["state"] == "done" and (tag := each["name"].partition("@")[0]) in self._scripts:
                eventually(lambda: self.fetch(tag, each["name"]), 30)
        self.record.add("finished")
