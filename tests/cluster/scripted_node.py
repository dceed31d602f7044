#!/usr/bin/env python3
"""A job that speaks the nodes' side of src/launch/launch.hpp and misbehaves on request.

It counts rounds, with a checkpoint after each, so its result is the same however often it is restored.
"""

import argparse
import ctypes
import hashlib
import json
import os
import pathlib
import select
import shutil
import signal
import socket
import struct
import sys
import time
from typing import Any

ROUND_SECONDS = 0.2


def blob_of(data: bytes) -> dict[str, Any]:
    class Halves(ctypes.Structure):
        _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))

    function = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    function.restype = Halves
    halves = function(data, ctypes.c_size_t(len(data)))
    return {"hash": f"{halves.high:016x}{halves.low:016x}", "bytes": len(data)}


def starve_until(path: str) -> None:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    rival = os.fork()
    if rival != 0:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        pathlib.Path(path + ".begun").touch()
    while not os.path.exists(path):
        pass
    if rival == 0:
        os._exit(0)


class Domain:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.launch = json.loads(pathlib.Path(os.environ["TROTH_LAUNCH"]).read_text())
        self.control = socket.socket(fileno=self.launch["control_fd"])
        self.index: int = self.launch["domain"]
        self.machines = [domain["machine"] for domain in self.launch["domains"]]
        self.machine = self.machines[self.index]
        self.folder = pathlib.Path(self.launch["checkpoint_dir"])
        self.unread = b""
        self.settled = 0
        self.restored = 0
        self.round = 0
        # The domains of an attempt share this host, and keep step through a file in place of a network.
        self.beacon = pathlib.Path(options.meet) / self.launch["key"]

    def send(self, kind: str, **fields: Any) -> None:
        self.control.sendall(json.dumps({"type": kind, **fields}).encode() + b"\n")

    def own_parts(self) -> dict[str, Any]:
        """The domains take the parts in turn. The form is that of src/launch/part_progress.hpp."""
        parts = self.options.parts
        own = [part if index % len(self.machines) == self.index else 0 for index, part in enumerate(parts)]
        return {"count": len(parts), "levels": "".join(chr(ord("#") + int(part * 91)) for part in own)}

    def listen(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        tasks = self.round - self.restored if self.index == 0 else 0
        self.send("progress", tasks=tasks, note="", **({"parts": self.own_parts()} if self.options.parts else {}))
        while select.select([self.control], [], [], max(0, deadline - time.monotonic()))[0]:
            data = self.control.recv(65536)
            if not data:
                sys.exit(0)
            *lines, self.unread = (self.unread + data).split(b"\n")
            for message in map(json.loads, lines):
                if message["type"] == "return":
                    self.send("returned")
                    sys.exit(0)
                if message["type"] == "linger":
                    self.send("lingering", running=[], ended=[], memory_bytes=0, has_parked=False, libraries=[])
                if message["type"] == "outlook" and self.options.outlooks:
                    with open(self.options.outlooks, "a") as outlooks:
                        print(json.dumps(message), file=outlooks)
                if message["type"] != "ask":
                    self.settled = message.get("epoch", self.settled)  # it does not heed a pause
                elif self.machine != self.options.mute_machine:
                    self.send("answer", id=message["id"], **self.answer(message["what"]))

    def answer(self, what: dict[str, Any]) -> dict[str, Any]:
        if "promises" in what:
            return {"promises": [None] * len(what["promises"])}
        task = {"task": f"domain {self.index} is in a round", "node": self.index, "state": "running", "seconds": 60}
        return {"workers": 1, "busy": 1, "unfinished": 1, "running": [task], "crowded": []}

    def idle(self) -> None:
        while True:
            self.listen(0.5)

    def save(self) -> None:
        stem = f"a{self.launch['attempt']}-d{self.index}"
        manifest, values = f"{stem}-e{self.round}.manifest", f"{stem}.values"
        if not (self.folder / values).exists():
            (self.folder / values).write_bytes(os.urandom(self.options.checkpoint_bytes))
        if self.options.never_ends_its_part:
            size = self.options.checkpoint_bytes
            return self.send("checkpoint_file", epoch=self.round, file=values, bytes=size)
        digest = hashlib.sha256((self.folder / values).read_bytes()).hexdigest()
        (self.folder / manifest).write_text(json.dumps([self.round, values, digest]))
        self.send("checkpoint", epoch=self.round, manifest=manifest, files=[manifest, values])

    def restore(self) -> None:
        for part in self.launch["restore"]:
            self.round = self.restored = int(part["manifest"].split("-e")[1].split(".")[0])
            if part["domain"] != self.index:
                continue
            if self.launch["attempt"] == self.options.cannot_read_in_attempt:
                self.send("restore_failed", file=part["manifest"], error="I/O error", unreadable=True)
                self.idle()
            saved, values, digest = json.loads((self.folder / part["manifest"]).read_text())
            assert saved == self.round
            if hashlib.sha256((self.folder / values).read_bytes()).hexdigest() != digest:
                self.send("restore_failed", file=values, error="wrong checksum")
                self.idle()
        if self.launch["restore"] and self.index == 0:
            self.send("restored", tasks=self.restored)
        print(f"began at round {self.round} with {len(self.machines)} domains", flush=True)

    def misbehave(self) -> None:
        options = self.options
        if options.print_mib and self.index == 0:
            for _ in range(options.print_mib << 10):
                print("." * 1023)
            print("the last words", flush=True)
        cramped = len(self.machines) < options.fits_on or self.launch["memory_bytes"] < options.needs_mib << 20
        if cramped or (options.fits_only_from_root and self.restored):
            self.send("failed", error="out of memory: live data needs more", no_memory=True)
            self.idle()
        if self.machine in options.dies_on:
            os.kill(os.getpid(), signal.SIGKILL)
        if self.machine in options.crashes_on:
            self.send("crashed", task="7", promise="the promise 'pivot'", signal=11, backtrace="factor")
            sys.exit(1)
        if options.fail:
            self.send("failed", error=options.fail)
            self.idle()
        if options.crash and self.index == len(self.machines) - 1:
            self.send("crashed", task="7", promise="the promise 'pivot'", signal=11, backtrace="factor")
            sys.exit(1)
        if options.starves_until and self.machine == options.cut[1]:
            starve_until(options.starves_until)
        while options.starves_until and not os.path.exists(options.starves_until + ".begun"):
            self.listen(0.1)
        while options.cut and set(options.cut) <= set(self.machines):
            if self.machine == options.cut[0]:
                self.send("unreachable", domain=self.machines.index(options.cut[1]))
            self.listen(0.3)

    def lead(self) -> None:
        options = self.options
        while self.round < options.rounds or (options.until and not os.path.exists(options.until)):
            self.listen(ROUND_SECONDS)
            if self.beacon.with_suffix(".error").exists():
                self.send("failed", error="a task has thrown")
                self.idle()
            if options.stops_saving_while and os.path.exists(options.stops_saving_while):
                continue
            self.round += 1
            if self.launch["checkpoint_dir"] and options.saves_only_in_attempt in (0, self.launch["attempt"]):
                self.beacon.with_suffix(".new").write_text(str(self.round))
                self.beacon.with_suffix(".new").rename(self.beacon)
                self.save()
                while self.settled < self.round:
                    self.listen(0.02)
        self.finish()

    def follow(self) -> None:
        while True:
            self.listen(0.05)
            if poison := self.options.fails_if_another_reads:
                if any(poison in pathlib.Path(path).read_text() for path in self.launch["inputs"].values()):
                    self.beacon.with_suffix(".error").touch()
            if self.beacon.exists() and int(self.beacon.read_text()) > self.round:
                self.round = int(self.beacon.read_text())
                self.save()

    def finish(self) -> None:
        folder = pathlib.Path(self.launch["result_dir"])
        said = self.options.say.replace("{attempt}", str(self.launch["attempt"]))
        (folder / "text").write_text(said * self.options.repeat)
        files = []
        for index, (name, path) in enumerate(self.launch["inputs"].items()):
            copy = shutil.copyfile(path, folder / str(index))  # the keeper takes it away
            blob = blob_of(copy.read_bytes())
            files.append({"name": "copy-of-" + os.path.basename(name), "path": str(copy), "blob": blob})
        self.send(
            "done",
            text_file=str(folder / "text"),
            text_blob=blob_of((folder / "text").read_bytes()),
            files=files,
            tasks=self.round,
            restored_tasks=self.restored,
            leaked_promises=0,
            network_bytes=0,
            peak_heap_bytes=0,
        )
        self.idle()

    def run(self) -> None:
        if self.machine in self.options.no_start_on or self.beacon.with_name(f"no-{self.machine}").exists():
            sys.exit("cannot load a library")
        while self.beacon.with_name(f"stuck-{self.machine}").exists():
            time.sleep(0.02)
        if self.machine == self.options.stops_in_main and self.launch["attempt"] == 1:
            os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(1000 if self.machine == self.options.hangs_in_main else self.options.main_seconds)
        odd = self.machine == self.options.odd_machine
        protocol = self.launch["protocol"] - self.options.protocols_behind
        self.send("started", protocol=protocol, pids=[os.getpid()], identity="odd" if odd else "usual")
        if "TROTH_TRACE" in os.environ:
            header = {"version": 3, "domain": self.index, "first_node": self.index, "kinds": ["round"]}
            record = struct.pack("=QQQqqqIHHII", self.index + 1, 0, 0, 0, time.time_ns(), 5000, 0, 0, 0, 0, 0)
            pathlib.Path(os.environ["TROTH_TRACE"]).write_bytes(json.dumps(header).encode() + b"\n" + record)
        self.restore()
        self.misbehave()
        if self.index == 0:
            self.lead()
        self.follow()


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--meet", required=True, help="a folder that all domains can reach")
    parser.add_argument("--say", default="hello", help="{attempt} stands for its number")
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=0)
    parser.add_argument("--until", help="go on until this path exists")
    parser.add_argument("--parts", type=float, nargs="+", help="how far each of the job's equal parts has come")
    parser.add_argument("--stops-saving-while", help="this path exists")
    parser.add_argument("--checkpoint-bytes", type=int, default=300_000)
    parser.add_argument("--saves-only-in-attempt", type=int, default=0)
    parser.add_argument("--cannot-read-in-attempt", type=int)
    parser.add_argument("--fail")
    parser.add_argument("--fails-if-another-reads", help="the root fails if another domain finds this in an input")
    parser.add_argument("--crash", action="store_true")
    parser.add_argument("--starves-until", help="the second machine of --cut gets no core until this file exists")
    parser.add_argument("--cut", nargs=2, help="the first machine cannot reach the second")
    for fault in ("--no-start-on", "--dies-on", "--crashes-on"):
        parser.add_argument(fault, action="append", default=[], metavar="MACHINE")
    parser.add_argument("--stops-in-main", metavar="MACHINE", help="in the first attempt")
    parser.add_argument("--hangs-in-main", metavar="MACHINE")
    parser.add_argument("--main-seconds", type=float, default=0, help="how long it takes before it starts")
    parser.add_argument("--fits-on", type=int, default=0, help="on fewer machines it runs out of memory")
    parser.add_argument("--needs-mib", type=int, default=0, help="with a smaller budget it does too")
    parser.add_argument("--fits-only-from-root", action="store_true")
    parser.add_argument("--print-mib", type=int, default=0)
    parser.add_argument("--never-ends-its-part", action="store_true")
    parser.add_argument("--odd-machine")
    parser.add_argument("--protocols-behind", type=int, default=0)
    parser.add_argument("--outlooks", help="a file for what its keeper says of losses and of a cut's price")
    parser.add_argument("--mute-machine", help="its domains answer no question")
    parser.add_argument("files", nargs="*")
    Domain(parser.parse_args()).run()


if __name__ == "__main__":
    main()
