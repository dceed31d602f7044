"""Takes a half-done H-LU through every way of giving way. It needs 1,500 CPU-seconds, so the suite leaves it out.

Run it from this folder, with TROTH_BIN set: PYTHONPATH=.. python3 -m unittest every_way </dev/null
"""

import json
import signal
import subprocess

import harness
from harness import BIN, eventually
from test_giving_way import RaceCase

harness.PATIENCE_SECONDS = 900
PROBLEM = ("--profile", "medium", "--seed", "1")
SHAPE = ("--nodes", 1, "--workers", 2, "--memory", "6G")


class MediumTest(RaceCase):
    def assert_right(self, report: dict) -> None:
        digest = subprocess.check_output([BIN / "troth-hlu-check", *PROBLEM], text=True).strip()
        self.assertEqual(report["result"], digest)
        self.assertGreater(report["restored_tasks"], 0)
        for attempt in report["history"]:
            times = [round((attempt[key] or 0) - report["submitted_at"], 1) for key in ("running_at", "ended_at")]
            print(attempt["machines"], times, attempt["ended_because"])

    def test_one_cluster(self) -> None:
        self.troth("up", "--machines", 8, *SHAPE)
        job = self.troth("submit", "--", BIN / "troth-hlu", *PROBLEM).strip()
        eventually("it is half done", lambda: (self.job(job)["progress"] or 0) > 0.5)
        self.troth("hold", job)
        self.troth("down")
        self.troth("up")
        self.troth("resume", job)
        self.await_running(job, 8)
        status = self.settle()
        self.give_notice(*list(dict.fromkeys([status["coordinator"], *status["catalog"]["holders"]]))[:4])
        self.troth("retire", *[each["name"] for each in self.status()["machines"] if each["jobs"]][:2])
        self.add("m8")
        self.await_running(job, 3)
        urgent = self.wait(self.submit(options=("--priority", 1, "--machines", 1)))
        print("the urgent job started after", urgent["start_seconds"])
        self.troth("up")
        report = self.wait(job)
        self.assertNotIn(0, [attempt["checkpoint"] for attempt in report["history"][1:]])
        self.assert_right(report)

    def test_two_allocations(self) -> None:
        options = (*SHAPE, "--json", "--checkpoint-dir", "saved", "--resume", "lu", "--", BIN / "troth-hlu", *PROBLEM)
        with self.start("run", "--machines", 8, *options) as run:
            self.dir = eventually("it has a folder", lambda: list(self.scratch.glob("tmp/troth-run-*")))[0]
            self.troth("ready", "--machines", 8)
            eventually("half is done", lambda: any((job.get("progress") or 0) > 0.5 for job in self.status()["jobs"]))
            run.send_signal(signal.SIGTERM)
            run.communicate()
        self.assert_right(json.loads(self.succeed("run", "--machines", 7, *options)))
