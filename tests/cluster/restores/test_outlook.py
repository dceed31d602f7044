"""What a job is told at its start, from which it chooses when to cut."""

import json
import unittest
from typing import Any

from harness import ClusterTest, eventually


class OutlookTest(ClusterTest):
    def first_outlook(self, name: str) -> tuple[str, Any]:
        file = self.scratch / name
        job = self.submit_held("--outlooks", file)
        eventually("it is told", lambda: file.exists() and "\n" in file.read_text())
        return job, json.loads(file.read_text().splitlines()[0])

    def test_a_new_job_hears_of_the_losses_of_an_earlier_one(self) -> None:
        self.up(7)
        earlier, outlook = self.first_outlook("calm")
        self.assertEqual(outlook["seconds_between_losses"], 0)
        self.assertGreater(outlook["bookkeeping_seconds"], 0)
        # The record of losses is the coordinator's, and goes with it.
        others = sorted({"m4", "m5", "m6"} - {self.status()["coordinator"]}, reverse=True)
        for attempt, machine in enumerate(others[:2], start=2):
            self.kill_machines(machine)
            for _ in range(4):
                self.await_checkpoint(earlier, attempt)
        self.troth("cancel", earlier)
        self.assertGreater(self.first_outlook("stormy")[1]["seconds_between_losses"], 0)

    def test_a_job_still_hears_of_its_own_losses_from_a_new_coordinator(self) -> None:
        self.up(5)
        job, _ = self.first_outlook("outlooks")
        for attempt, choose in enumerate((set.difference, set.intersection), start=2):
            eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
            status = self.status()
            up = {machine["name"] for machine in status["machines"] if machine["state"] == "up"}
            self.kill_machines(max(choose(up, {status["coordinator"]})))
            self.await_checkpoint(job, attempt)
        outlook = json.loads((self.scratch / "outlooks").read_text().splitlines()[-1])
        self.assertGreater(outlook["seconds_between_losses"], 0)


if __name__ == "__main__":
    unittest.main()
