"""What a crowd of running jobs costs the coordinator: measure_crowd.py JOBS [--every-tick]

Five real keepers hold the catalog. This script plays one more machine for each job, behind 28 relays. Each
reports its progress as often as a keeper would, or at every tick, and has a checkpoint ready a second after the
last was committed. At the end two of the real keepers fall silent, one after the other.
"""

import asyncio
import itertools
import json
import os
import shutil
import ssl
import struct
import sys
import time
from signal import SIGSTOP
from typing import Any

from harness import PROTOCOL, ClusterTest, cpu_seconds

RELAYS = 28
TICK_SECONDS = 0.3
WINDOW_SECONDS = 15
BOOT = "played"


def send(writer: asyncio.StreamWriter, message: Any) -> None:
    body = json.dumps(message, separators=(",", ":")).encode()
    writer.write(struct.pack(">I", len(body)) + body)


async def receive(reader: asyncio.StreamReader) -> Any:
    while True:
        message = json.loads(await reader.readexactly(struct.unpack(">I", await reader.readexactly(4))[0]))
        if "working" not in message:
            return message


async def answer_calls(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while await receive(reader):
            send(writer, {"paths": ["played"], "boot": BOOT})
    except (OSError, EOFError, asyncio.CancelledError):
        writer.close()


class Relay:
    commits = 0

    def __init__(self, names: list[str], address: str, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        self.reports: dict[str, Any] = {
            name: {"member": {"name": name, "address": address, "boot": BOOT}, "shares": {}} for name in names
        }
        self.tallies: dict[str, Any] = {}
        self.routine_ticks = 1
        self.tokens: dict[str, str] = {}
        self.tell(list(self.reports.values()), {})

    def tell(self, reports: list[Any], tallies: Any, urgent: bool = False) -> None:
        send(self.writer, {"reports": reports, "gone": {}, "tallies": tallies, "urgent": urgent})

    async def beat(self) -> None:
        for tick in itertools.count():
            await asyncio.sleep(TICK_SECONDS)
            due = dict(list(self.tallies.items())[tick % self.routine_ticks::self.routine_ticks])
            for tally in due.values():
                tally.update(tasks=tally["tasks"] + 999, cpu_seconds=time.monotonic(), work_seconds=time.monotonic())
            self.tell([], due)

    def cut(self, token: str, epoch: int) -> None:
        self.tallies[token].update(epoch=epoch, safe=[1])
        self.tell([], {token: self.tallies[token]}, urgent=True)

    def follow(self, news: Any) -> None:
        job = news["job"]
        order, signal = (news["entries"].get(f"{kind}/{job}") for kind in ("order", "signal"))
        for position, name in enumerate(order["machines"] if order else []):
            if name not in self.reports:
                continue
            share = {"token": order["token"], "prepared": True}
            if position == 0:
                domain = {"address": "127.0.0.1:1", "machine": name, "nodes": 1, "workers": 1}
                share.update(started=True, identity='"played"', domains=[domain])
                self.tokens[job] = order["token"]
                counts = ("tasks", "waiting", "ready", "memory_bytes", "peak_bytes", "network_bytes")
                self.tallies[order["token"]] = {
                    **dict.fromkeys(counts, 12345678),
                    **dict.fromkeys(("epoch", "failed_epoch", "uncopied_epoch"), -1),
                    **dict.fromkeys(("histories_would_fit", "histories_would_not_fit"), False),
                    **{"attempt": order["attempt"], "task_rate": 10000 / 3, "fraction": 1 / 3, "note": ""},
                }
            self.reports[name]["shares"][job] = share
            self.tell([self.reports[name]], {})
        if signal and signal["started"] and job in self.tokens:
            Relay.commits += 1
            asyncio.get_running_loop().call_later(1, self.cut, self.tokens[job], signal["committed"]["epoch"] + 1)

    async def listen(self, reader: asyncio.StreamReader) -> None:
        while message := await receive(reader):
            if "pulse" in message and "--every-tick" not in sys.argv:
                self.routine_ticks = 1 + message["pulse"]["attempts"] // 200  # as in Tree::routine_ticks
            for parcel in message.get("parcels", []):
                self.follow(json.loads(parcel["text"]))


async def measure(cluster: ClusterTest, count: int) -> None:
    status = cluster.status()
    coordinator = cluster.machine(status["coordinator"])
    contexts = [ssl.SSLContext(side) for side in (ssl.PROTOCOL_TLS_CLIENT, ssl.PROTOCOL_TLS_SERVER)]
    for context in contexts:
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        context.load_cert_chain(cluster.dir / "credentials/member.pem", cluster.dir / "credentials/member.key")
    server = await asyncio.start_server(answer_calls, "127.0.0.1", ssl=contexts[1])
    address = "%s:%d" % server.sockets[0].getsockname()

    async def dial() -> Any:
        return await asyncio.open_connection(*coordinator["address"].split(":"), ssl=contexts[0])

    async def call(link: Any, kind: str, **fields: Any) -> Any:
        send(link[1], {"type": kind, "format": PROTOCOL, **fields})
        return await receive(link[0])

    tasks = []
    for relay in range(RELAYS):
        names = [f"played{number}" for number in range(relay, count, RELAYS)]
        link = await dial()
        await call(link, "attach", name=names[0], address=address, boot=BOOT, term=0, version={})
        played = Relay(names, address, link[1])
        tasks += map(asyncio.create_task, (played.beat(), played.listen(link[0])))
    await asyncio.sleep(2)
    print("coordinator", coordinator["keeper_pid"], flush=True)
    program = max(cluster.folder(status["coordinator"]).glob("cache/*"), key=lambda file: file.stat().st_size)

    async def submit(numbers: range) -> None:
        link = await dial()
        blob = {"hash": program.name, "bytes": program.stat().st_size}
        for number in numbers:
            submission = {"id": f"job{number}", "command": ["played"], "program": blob, "machines": 1}
            request = {"submission": submission}
            while (await call(link, "submit", **request)).get("state", "submitting") == "submitting":
                pass

    began, before = time.monotonic(), cpu_seconds(coordinator["keeper_pid"])
    await asyncio.gather(*(submit(range(first, count, 64)) for first in range(64)))
    spent = cpu_seconds(coordinator["keeper_pid"]) - before
    print(f"submitted in {time.monotonic() - began:.1f} s, at {1000 * spent / count:.1f} ms of the coordinator's each")
    await asyncio.sleep(5)
    used, commits = {pid: cpu_seconds(pid) for pid in cluster.processes()}, Relay.commits
    await asyncio.sleep(WINDOW_SECONDS)
    print(f"{(Relay.commits - commits) / WINDOW_SECONDS:.0f} commits a second; cores:")
    for pid, seconds in used.items():
        with open(f"/proc/{pid}/comm") as name:
            role = "coordinator" if pid == coordinator["keeper_pid"] else name.read().strip()
        print(f"  {role} {(cpu_seconds(pid) - seconds) / WINDOW_SECONDS:.3f}", end="")
    print("\n", (await call(await dial(), "status", most_jobs=0, jobs=False))["job_counts"])

    log = cluster.folder(status["coordinator"]) / "keeper.log"
    for victim in [each for each in status["machines"] if each["name"] != status["coordinator"]][-2:]:
        os.kill(victim["keeper_pid"], SIGSTOP)
        began = time.monotonic()
        while f" {victim['name']} is down" not in log.read_text():
            await asyncio.sleep(0.02)
        print(f"a silent machine was given up after {time.monotonic() - began:.2f} s")
    print(log.read_text().count(" is down"), "were given up in all")


def main() -> None:
    cluster = ClusterTest()
    cluster.setUp()
    try:
        cluster.up(5)
        cluster.await_checkpoint(cluster.submit_held(options=("--machines", 5)))
        asyncio.run(measure(cluster, int(sys.argv[1])))
    finally:
        cluster.clean_up()
        shutil.rmtree(cluster.scratch, ignore_errors=True)


if __name__ == "__main__":
    main()
