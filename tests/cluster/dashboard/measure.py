"""What watching costs the coordinator. Usage, with the defaults:

    MACHINES=40 NODES=50 TROTH_BIN=build/bin PYTHONPATH=tests/cluster python3 -B tests/cluster/dashboard/measure.py
"""

import os
import re
import subprocess
import time
import unittest

from harness import cpu_seconds, eventually
from watching import WatchingTest

SECONDS = 20


class Measure(WatchingTest):
    def tree_bytes(self) -> int:
        """Received so far, on the connections to its port that the coordinator still has."""
        listing = subprocess.check_output(["ss", "-Htni", "src", self.coordinator["address"]], text=True)
        return sum(map(int, re.findall(r"bytes_received:(\d+)", listing)))

    def report(self, title: str, watched: bool) -> None:
        pid = self.coordinator["keeper_pid"]
        cpu, received, began = cpu_seconds(pid), self.tree_bytes(), time.monotonic()
        size = 0
        for _ in range(SECONDS):
            time.sleep(1)
            if watched:
                size = len(self.get("overview")[1])
        seconds = time.monotonic() - began
        share = (cpu_seconds(pid) - cpu) / seconds
        rate = (self.tree_bytes() - received) / seconds
        print(f"{title}: {share:.2%} of a core, {rate / 1e3:.1f} kB/s in, overviews of {size / 1e3:.1f} kB")

    def test_costs(self) -> None:
        machines, nodes = os.environ.get("MACHINES", "40"), os.environ.get("NODES", "50")
        self.troth("up", "--machines", machines, "--nodes", nodes, "--workers", 1, "--memory", "512M")
        self.coordinator = self.machine(self.status()["coordinator"])
        self.open_dashboard()
        time.sleep(5)
        self.report("idle, unwatched", False)
        self.report("idle, watched", True)
        self.submit_audience()
        eventually("the job is under way", lambda: self.overview()["activity"]["hot"])
        time.sleep(5)
        self.report("a job, unwatched", False)
        self.report("a job, watched", True)
        self.troth("down")


if __name__ == "__main__":
    unittest.main()
