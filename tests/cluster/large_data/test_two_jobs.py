"""troth-bem factors in one job and solves in a second, and a machine is killed in each.

To time it: UNKNOWNS=2097152 WORKERS=8 CHECKPOINTS=2 ctest --test-dir build -V -R large_data_two_jobs
"""

import os
import re
import time
from typing import Any

from harness import BIN, ClusterTest, eventually

UNKNOWNS = int(os.environ.get("UNKNOWNS", 25600))
WORKERS = int(os.environ.get("WORKERS", 1))
CHECKPOINTS = int(os.environ.get("CHECKPOINTS", 0))  # that each job makes before the kill


class TwoJobTest(ClusterTest):
    def solver(self, *options: object, arguments: tuple[str, ...]) -> str:
        return self.troth("submit", *options, "--", BIN / "troth-bem", "--seafloor", UNKNOWNS, *arguments).strip()

    def outlive(self, job: str, victim: str) -> Any:
        def is_due() -> bool:
            report = self.job(job)
            return report.get("state") == "done" or bool(report.get("tasks")) and report["checkpoints"] >= CHECKPOINTS

        eventually("it has done some work", is_due)
        self.kill_machines(victim)
        while self.job(job).get("state", "running") == "running":
            time.sleep(0.2)
        report = self.wait(job)
        print({key: report[key] for key in ("seconds", "attempts", "run_seconds", "cpu_seconds", "network_bytes")},
              [(each["bytes"], each["machines"]) for each in report.get("result_segments", [])], flush=True)
        return report

    def await_healing(self, source: str, reader: str, lost: str) -> Any:
        """Returns the source's segments as they lie then."""

        def healed_segments() -> Any:
            done, waiting = self.job(source), self.job(reader)
            segments = done.get("result_segments", [])
            holders = [set(each["machines"]) for each in segments]
            for copies in (done.get("result_copies", []), waiting.get("input_copies", [])):
                holders.append({copy["machine"] for copy in copies})
            return all(len(each - {lost}) == 2 for each in holders) and segments

        segments = eventually("all is copied again", healed_segments)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        return segments

    def test_the_factors_stay_in_the_cluster(self) -> None:
        self.troth("up", "--machines", 4, "--nodes", 1, "--workers", WORKERS)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        first = self.solver(arguments=("--save-factors",))
        second = self.solver("--input", f"lu=@{first}/factors.hlu", arguments=("--factors", "lu"))
        self.troth("hold", second)
        factored = self.outlive(first, "m0")
        largest = max(self.await_healing(first, second, "m0"), key=lambda each: each["bytes"])
        self.troth("resume", second)
        solved = self.outlive(second, largest["machines"][0])
        digests = [re.findall(r"digest\W+(\w+)", each["result"]) for each in (factored, solved)]
        self.assertTrue(digests[0])
        self.assertEqual(*digests)
