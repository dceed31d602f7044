"""Times the loss of a silent machine, from its SIGSTOP until the job's attempt ends and the next one runs.

Run as: TROTH_BIN=build/bin PYTHONPATH=tests/cluster python3 tests/cluster/membership/measure_silences.py
MACHINES is 12 unless set. VICTIM is plain, coordinator or, with over 33 machines, relay. The first loss of a cluster is
always of a plain machine, and is never found quickly.
"""

import os
import random
import signal
import time
import unittest
from typing import Any

from harness import eventually
from test_silences import SilenceCase


class Measure(SilenceCase):
    def choose(self, kind: str) -> Any:
        status = self.status()
        if kind == "plain":
            return random.choice(self.plain_machines())
        if kind == "coordinator":
            return self.machine(status["coordinator"])
        parents = {each["parent"] for each in status["machines"] if each["state"] == "up"}
        return self.machine(min(parents - {"", status["coordinator"], *status["catalog"]["holders"]}))

    def test_silent_machines(self) -> None:
        self.up(int(os.environ.get("MACHINES", 12)), "--memory", "256M")
        job = self.submit_held()
        running = self.await_running(job, 1)
        for kind in ["plain"] + [os.environ.get("VICTIM", "plain")] * int(os.environ.get("LOSSES", 5)):
            time.sleep(10 + random.random())
            victim, limit = self.choose(kind), self.status().get("silences", {}).get("limit_seconds")
            attempt = self.job(job)["attempts"]
            stopped_at = time.time()
            self.send(victim, signal.SIGSTOP)
            time.sleep(2)
            running = self.await_running(job, attempt + 1)
            ended_at = eventually("its end is known", lambda: self.job(job)["history"][-2]["ended_at"])
            print(
                f"{kind}: limit {limit}, ended after {ended_at - stopped_at:.2f} s, "
                f"runs after {running['running_at'] - stopped_at:.2f} s",
                flush=True,
            )
        print(self.status().get("silences"))


if __name__ == "__main__":
    unittest.main(defaultTest="Measure")
