"""Clients that append to a list by compare-and-set while faults happen, and the check of what they saw.

The list is kept under two keys that every transaction writes together. Each entry is unique, so the final
list is the one order in which the writes can have happened, and every answer is checked against it.
"""

import dataclasses
import itertools
import threading
import time

from cluster import Machine, Status, wait_until

KEYS = ("list/a", "list/b")


@dataclasses.dataclass
class Call:
    began: float
    ended: float
    status: Status
    entries: list[str]  # what was read, or what the list would be after the write
    writes: bool


class History:
    def __init__(self, machines: list[Machine]) -> None:
        self.machines = machines
        self.calls: list[Call] = []
        self.torn: list[object] = []
        self.names = itertools.count()
        self.stopping = False
        self.clients: list[threading.Thread] = []

    def __enter__(self) -> "History":
        self.clients = [threading.Thread(target=self.run, args=(n,), daemon=True) for n in range(4)]
        for client in self.clients:
            client.start()
        self.wait_for_writes()
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        try:
            if failure is None:
                self.wait_for_writes()
        finally:
            self.stopping = True
        if failure is None:
            for client in self.clients:
                client.join()
            survivor = next(machine for machine in self.machines if machine.up)
            wait_until(lambda: self.read(survivor), "the final list is read")
            check(self.calls)
            assert not self.torn, f"half of a transaction was seen: {self.torn[0]}"

    def wait_for_writes(self) -> None:
        since = time.monotonic()
        wait_until(
            lambda: sum(c.writes and c.status == Status.OK and c.began > since for c in self.calls) >= 3,
            "writes succeed",
        )

    def read(self, machine: Machine) -> tuple[list[str], dict[str, int]] | None:
        began = time.monotonic()
        listing = machine.list("list/", 1)
        if listing["status"] != Status.OK:
            return None
        records = listing["records"]
        if len(records) == 1 or len({record["value"] for record in records}) > 1:
            self.torn.append(records)
        entries = records[0]["value"].split() if records else []
        self.calls.append(Call(began, time.monotonic(), Status.OK, entries, writes=False))
        return entries, dict.fromkeys(KEYS, 0) | {record["key"]: record["version"] for record in records}

    def run(self, client: int) -> None:
        for turn in itertools.count(client):
            if self.stopping:
                return
            time.sleep(0.01)
            machine = self.machines[turn % len(self.machines)]
            if found := self.read(machine):
                entries = [*found[0], str(next(self.names))]
                began = time.monotonic()
                status = machine.commit(found[1], dict.fromkeys(KEYS, " ".join(entries)), 2)["status"]
                self.calls.append(Call(began, time.monotonic(), Status(status), entries, writes=True))


def check(calls: list[Call]) -> None:
    """Requires: the last call is a read that began after all the others ended."""
    final = calls[-1].entries
    for call in calls:
        happened = final[: len(call.entries)] == call.entries
        if call.status == Status.OK:
            assert happened, f"{call.entries[-1]} was {'acknowledged' if call.writes else 'read'}, then lost"
        elif call.status != Status.UNKNOWN:
            assert call.entries[-1] not in final, f"{call.entries[-1]} was {call.status.name}, yet written"

    # No call may see less than one that ended before it began.
    answered = [call for call in calls if call.status == Status.OK]
    events = [(call.began, False, call) for call in answered] + [
        (call.ended, True, call) for call in answered
    ]
    longest = 0
    for _, is_end, call in sorted(events, key=lambda event: event[:2]):
        if is_end:
            longest = max(longest, len(call.entries))
        else:
            seen = len(call.entries) - call.writes
            assert seen >= longest, f"a call saw {seen} entries after another had seen {longest}"
