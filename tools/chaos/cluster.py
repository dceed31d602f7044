"""A cluster of stand-in machines, started and restarted as docs/cluster/operations.md tells an operator to."""

import contextlib
import json
import os
import subprocess
import threading
import time
from collections import defaultdict
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Callable

from jobs import Job
from machine import Machine, Site, shell
from outside_etcd import OutsideEtcd
from record import Json, Record

PATIENCE_SECONDS = 150  # for anything that must happen at last


@dataclass(frozen=True)
class Shape:
    machines: int
    nodes: int = 1
    workers: int = 2
    transport: str = "shm"
    memory: str = "2G"
    disk_gib: int = 2
    disks_can_hang: bool = False
    grace: int = 30
    has_site_etcd: bool = False


class Stuck(Exception):
    """Something did not happen in time, which is in the record. Going on would only wait again."""


def eventually(
    condition: Callable[[], object], seconds: float = PATIENCE_SECONDS, pause: float = 0.2
) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True


class Cluster:
    def __init__(self, site: Site, record: Record, shape: Shape) -> None:
        self.site, self.record, self.shape = site, record, shape
        record.add("cluster", isolated=site.isolated, **asdict(shape))
        if site.isolated:
            site.make_bridge()
        self.machines = [Machine(site, index, shape.disk_gib, shape.disks_can_hang) for index in range(shape.machines)]
        self.site_etcd = OutsideEtcd(site) if shape.has_site_etcd else None
        self.has_gone_back = False  # its catalog, to a backup
        self.latest: Json = {}  # the last status that came from a coordinator
        self.disturbed: set[Machine] = set()  # those whose network has a fault
        self.talkers: list[threading.Thread] = []  # clients that may outlast their load
        self.talks: dict[str, tuple[Job, int]] = {}  # by id, with the number of confirmed messages
        self.client_folder = site.scratch / "client"
        self.client_folder.mkdir()
        shell(site.troth, "credentials", self.client_folder / "credentials")

    def found(self) -> None:
        for machine in self.machines:
            self.start_as_founder(machine)
        self.settle("starts")

    def start_as_founder(self, machine: Machine) -> None:
        founding = ["--machines", str(self.shape.machines), "--join", self.machines[0].contact]
        machine.start(self._options(machine) + founding)

    def _options(self, machine: Machine) -> list[str]:
        shape = self.shape
        return [
            *("--credentials", str(self.client_folder / "credentials"), "--name", machine.name),
            *("--listen", machine.contact, "--ports", "7001-7999", "--transport", shape.transport),
            *("--nodes", str(shape.nodes), "--workers", str(shape.workers), "--memory", shape.memory),
            *("--grace", str(shape.grace)),
            *(self.site_etcd.keeper_options if self.site_etcd else ()),
        ]

    def restart(self, machine: Machine) -> None:
        """Starts the machine's keeper unless it runs. One that ended by itself is a violation."""
        if machine.keeper:
            code = machine.keeper.poll()
            if code is None:
                return
            self.record.expect("keeper.stays", False, f"the keeper of {machine.name} ended with {code}")
        self.record.add("restart", machine=machine.name)
        if (machine.folder / "keeper.json").exists():
            machine.start([])
        else:
            others = [f"--join={other.contact}" for other in self.machines if other is not machine]
            machine.start(self._options(machine) + others)

    def add_machine(self) -> Machine:
        machine = Machine(self.site, len(self.machines), self.shape.disk_gib, self.shape.disks_can_hang)
        self.machines.append(machine)
        self.restart(machine)
        return machine

    def note_size(self) -> None:
        self.record.add("cluster", machines=len(self.machines))

    def heal(self) -> None:
        self.record.add("heal")
        if self.site_etcd:
            self.site_etcd.heal()
        while self.disturbed:
            self.disturbed.pop().mend_network()
        for machine in self.machines:
            machine.resume_disk()
            if machine.disk_is_read_only:
                machine.cut_power()
            machine.free_disk()
            machine.thaw()
            self.restart(machine)

    def stop(self) -> None:
        for machine in self.machines:
            machine.kill()
        if self.site_etcd:
            self.site_etcd.kill()

    def named(self, name: str) -> Machine:
        return next(machine for machine in self.machines if machine.name == name)

    def coordinator(self) -> Machine:
        return self.named(self.latest["coordinator"])

    def holders(self) -> list[Machine]:
        return [self.named(name) for name in self.latest["catalog"]["holders"]]

    def troth(
        self,
        verb: str,
        *words: object,
        via: Machine | None = None,
        seconds: float = 20,
        checkpoint_ms: int = 0,
    ) -> subprocess.CompletedProcess[str]:
        """Runs a client for up to `seconds`, on the network of `via` or else where it reaches everyone."""
        contacts = sorted(self.machines, key=lambda machine: (machine is not via, machine.keeper is None))
        command = [*(via.enter if via else []), str(self.site.troth), verb, "--dir", str(self.client_folder)]
        command += [f"--connect={machine.contact}" for machine in contacts] + [str(word) for word in words]
        environment = os.environ | ({"TROTH_CHECKPOINT_MS": str(checkpoint_ms)} if checkpoint_ms else {})
        with subprocess.Popen(
            command,
            cwd=self.client_folder,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            errors="replace",
        ) as client:
            try:
                out, errors = client.communicate(timeout=seconds)
            except subprocess.TimeoutExpired:
                client.kill()
                out, errors = client.communicate()
        self.record.add("request", verb=verb, code=client.returncode, error=errors[-300:])
        return subprocess.CompletedProcess(command, client.returncode, out, errors)

    def trail(self) -> list[Json]:
        """A step for each run of a task that calls leave_trail()."""
        path = self.site.scratch / "trail"
        lines = [line.split() for line in path.read_text().split("\n")[:-1]] if path.exists() else []
        return [
            {"when": int(nanoseconds) / 1e9 - self.record.origin, "machine": machine}
            | dict(zip(("seed", "lane", "step"), map(int, numbers)))
            for nanoseconds, *numbers, machine in lines
        ]

    def note_report(self, report: Json, asked: float, current: bool) -> None:
        """`current` says that no later state can have existed when the client `asked`."""
        self.record.add(
            "report",
            job=" ".join(report["command"][1:]),
            asked=asked,
            current=current,
            leaked=report.get("leaked_promises"),
            copies=[file_of(copy) for copy in report.get("result_copies", [])],
            segments=[segment["hash"] for segment in report.get("result_segments", [])],
            evicted_bytes=report.get("evicted_bytes"),
            groups=report.get("groups"),
            remarks=remarks(report),
            history=report.get("history") if report["state"] not in ("queued", "running", "held") else None,
            **{key: report.get(key) for key in ("id", "state", "error", "result", "attempts", "checkpoints")},
            held=report.get("held"),
        )

    def status(self, via: Machine | None = None, current: bool = False) -> Json:
        """Empty if nobody answered."""
        asked = self.record.now()
        answer = self.troth("status", "--json", via=via)
        if not answer.stdout.endswith("}\n"):
            self.record.add("no status", error=answer.stderr[-300:])
            return {}
        status: Json = json.loads(answer.stdout)
        self.record.add(
            "status",
            via=via.name if via else "",
            machines=" ".join(f"{machine['name']}:{machine['state']}" for machine in status["machines"]),
            **{key: status.get(key) for key in ("coordinator", "term", "catalog", "problem", "set_aside")},
        )
        for report in status["jobs"]:
            self.note_report(report, asked, current)
        if status["coordinator"]:
            self.latest = status
        return status

    def unsettled(self) -> str:
        """What keeps the cluster from being whole: machines, catalog and two equal copies of everything."""
        status = self.status()
        if not status.get("coordinator") or status["problem"]:
            return f"no working coordinator: {status.get('problem')} {status.get('catalog')}"
        if (problem := status["catalog"]["problem"]) and not (self.has_gone_back and "are set aside" in problem):
            return f"the catalog has a problem: {problem}"
        if status["catalog"]["healing"]:
            return f"the catalog is healing: {status['catalog']}"
        up = [machine["name"] for machine in status["machines"] if machine["state"] == "up"]
        holders = 0 if self.site_etcd else min(len(up), 3)
        if len(up) != len(self.machines) or len(status["catalog"]["holders"]) < holders:
            return f"only {up} are up, with the catalog on {status['catalog']['holders']}"
        # A job that ends meanwhile drops its inputs, so those are read before the results, which may be large.
        for job in sorted(status["jobs"], key=lambda job: bool(job["state"] == "done")):
            if not job.get("mail_is_safe", True):
                return f"a message or emitted file of job {job['id']} lacks a copy"
            if (segments := self._segment_copies(job)) and not self._are_doubled(segments, 2):
                return f"a segment of job {job['id']} lacks a copy: {job['result_segments']}"
            key = {"done": "result_copies", "failed": "", "cancelled": ""}.get(job["state"], "input_copies")
            if key and not self._are_doubled(job[key], 1 if key == "input_copies" and len(up) == 1 else 2):
                return f"job {job['id']} is {job['state']} with missing or unequal {key}: {job[key]}"
        return ""

    def _segment_copies(self, job: Json) -> list[Json]:
        return [
            {"path": self.named(name).folder / f"kept/node0/{job['id']}.{segment['hash']}"}
            for segment in job.get("result_segments", [])
            for name in segment["machines"]
        ]

    @staticmethod
    def _are_doubled(copies: list[Json], wanted: int) -> bool:
        by_name = defaultdict(list)
        for copy in copies:
            by_name[Path(file_of(copy)).name].append(file_of(copy))
        with contextlib.suppress(OSError):
            return bool(by_name) and all(
                len(paths) >= wanted and are_equal(paths)
                for paths in by_name.values()
            )
        return False

    def settle(self, promise: str = "G7.heals") -> None:
        settled = eventually(lambda: not self.unsettled())
        if not self.record.expect(promise, settled, "" if settled else self.unsettled()):
            raise Stuck


def file_of(copy: Json) -> str:
    return str(copy.get("head", copy["path"]))


def are_equal(paths: list[str]) -> bool:
    first, *others = (Path(path).read_bytes() for path in paths)
    return all(other == first for other in others)


def remarks(report: Json) -> str:
    return "; ".join(
        f"{key}: {report[key]}" for key in ("waiting", "note", "last_failure") if report.get(key)
    )
