"""Clusters with more machines than the coordinator has links."""

import os
import re
import signal
import subprocess
import time
import unittest
from typing import Any

from harness import BIN, ClusterTest, eventually

MACHINES = int(os.environ.get("MACHINES", 48))


def bytes_sent() -> dict[tuple[str, str], tuple[int, int]]:
    """The process and count of each TCP connection, by its near and far ends."""
    listing = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"], text=True)
    rows = re.findall(r"(\S+:\d+) +(\S+:\d+) .*pid=(\d+),fd=.* bytes_sent:(\d+)", listing)
    return {(near, far): (int(pid), int(count)) for near, far, pid, count in rows}


class RelayTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.up(MACHINES, "--memory", "256M")

    def machines(self) -> dict[str, Any]:
        return {machine["name"]: machine for machine in self.status()["machines"]}

    def under_relays(self) -> list[Any]:
        status = self.status()
        return [each for each in status["machines"] if each["parent"] not in ("", status["coordinator"])]

    def evicted(self) -> set[str]:
        logs = [log.read_text() for log in self.dir.glob("machines/*/keeper.log")]
        return {line.split()[1] for log in logs for line in log.splitlines() if line.endswith(" is down")}

    def run_empty_job(self) -> Any:
        return self.wait(self.troth("submit", "--", BIN / "fib", 1).strip())

    def lose(self, name: str, number: signal.Signals) -> None:
        os.kill(self.machines()[name]["keeper_pid"], number)
        eventually(f"{name} is given up", lambda: name in self.evicted())
        self.assertEqual(self.run_empty_job()["machines"], MACHINES - len(self.evicted()))

    def test_only_the_lost_are_evicted_when_a_relay_and_the_coordinator_go(self) -> None:
        relay = self.under_relays()[0]["parent"]
        self.lose(relay, signal.SIGSTOP)
        coordinator = self.status()["coordinator"]
        self.lose(coordinator, signal.SIGKILL)
        self.assertEqual(self.evicted(), {relay, coordinator})

    def test_those_who_lose_their_relay_and_the_coordinator_together_are_not_evicted(self) -> None:
        status, machines = self.status(), self.machines()
        relays = {each["parent"] for each in self.under_relays()} - set(status["catalog"]["holders"])
        self.assertTrue(relays)
        struck = {status["coordinator"], *relays}
        for name in struck:
            os.kill(machines[name]["keeper_pid"], signal.SIGSTOP)
        eventually("they are given up", lambda: struck <= self.evicted())
        self.assertEqual(self.run_empty_job()["machines"], MACHINES - len(struck))
        self.assertEqual(self.evicted(), struck)

    def test_small_jobs_go_on_when_their_machines_find_another_relay(self) -> None:
        jobs = [self.submit_held(options=("--machines", 4)) for _ in range(MACHINES // 4)]
        for job in jobs:
            self.await_checkpoint(job)
        relay = self.machines()[self.under_relays()[0]["parent"]]
        self.kill_machines(relay["name"])
        for job in jobs:
            self.await_checkpoint(job)
        self.release()
        self.assertEqual([job for job in jobs if self.wait(job)["attempts"] > 1], relay["jobs"])

    def listeners(self) -> dict[str, list[str]]:
        """To whom each keeper sends, once for each connection."""
        before = bytes_sent()
        time.sleep(3)  # longer than between two greetings
        after = bytes_sent()
        names = {each["keeper_pid"]: name for name, each in self.machines().items()}
        heard: dict[str, list[str]] = {name: [] for name in names.values()}
        for (near, far), (pid, _) in after.items() - before.items():
            if pid in names:
                heard[names[pid]].append(names.get(after.get((far, near), (0, 0))[0], far))
        return heard

    def test_machines_under_relays_do_not_keep_calling_the_catalog(self) -> None:
        strays: list[str] = []

        def each_speaks_only_along_the_tree() -> bool:
            heard, machines, holders = self.listeners(), self.machines(), self.status()["catalog"]["holders"]
            remote = [each["name"] for each in self.under_relays() if each["name"] not in holders]
            self.assertGreater(len(remote), 5)
            strays.clear()
            for name in remote:
                links = [machines[name]["parent"], *(other for other in machines if machines[other]["parent"] == name)]
                if sorted(heard[name]) != sorted(links):
                    strays.append(f"{name} spoke to {heard[name]}, and its links are {links}")
            return not strays

        try:
            eventually("each speaks only to its relay and its own children", each_speaks_only_along_the_tree)
        except AssertionError as failure:
            self.fail("\n".join([str(failure), *strays]))

    def test_a_machine_under_a_relay_follows_the_catalog_when_every_holder_changes(self) -> None:
        first_holders = self.status()["catalog"]["holders"]
        for name in first_holders:
            self.kill_machines(name)
            eventually(
                f"{name} is replaced",
                lambda: name not in (holders := self.status()["catalog"]["holders"]) and len(holders) == 5,
            )
        notebooks = [self.dir / "machines" / each["name"] / "catalog/peers" for each in self.under_relays()]

        def have_heard() -> bool:
            holders = self.status()["catalog"]["holders"]
            return all(name.encode() in notebook.read_bytes() for notebook in notebooks for name in holders)

        eventually("they have heard", have_heard)
        job = self.run_empty_job()["id"]
        self.troth("down")
        self.up(MACHINES, "--memory", "256M")
        self.assertEqual(self.wait(job)["result"], "1")

    def test_an_input_reaches_every_machine_whole(self) -> None:
        data = os.urandom(3_000_000)
        (self.scratch / "input").write_bytes(data)
        job = self.troth("submit", "--input", "input", "--", BIN / "fib", 1).strip()
        self.assertEqual(self.wait(job)["attempts"], 1)
        cached = [file for file in self.dir.glob("machines/*/cache/*") if file.stat().st_size == len(data)]
        self.assertEqual([file.read_bytes() == data for file in cached], [True] * MACHINES)


class SlowNodeTest(ClusterTest):
    def test_in_a_large_cluster_a_machine_whose_keeper_answers_is_blamed_only_after_half_a_minute(self) -> None:
        self.up(66, "--memory", "256M")
        began = time.monotonic()
        job = self.submit_held("--cut", "m40", "m41")
        eventually("one of them sits out", lambda: "sits out" in self.job(job).get("last_failure", ""))
        self.assertGreater(time.monotonic() - began, 30)


if __name__ == "__main__":
    unittest.main()
