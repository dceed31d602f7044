"""Open bugs of the coordinator and the queue."""

import pathlib
import subprocess
import time

from harness import BIN, eventually
from test_isolated import IsolatedCase

ISOLATED = True


class CoordinatorTest(IsolatedCase):
    def test_a_job_costs_no_more_for_the_ended_jobs_that_are_kept(self) -> None:
        self.up()
        counters = pathlib.Path(f"/proc/{self.machine('m0')['keeper_pid']}/io")

        def written_for_a_job() -> int:
            before = int(counters.read_text().split()[3])
            self.wait(self.submit())
            return int(counters.read_text().split()[3]) - before

        alone = written_for_a_job()
        for _ in range(20):
            self.wait(self.submit("x" * 100_000))
        self.assertLess(written_for_a_job(), 10 * alone, "the keeper's writes grew with the ended jobs")

    def test_what_a_job_has_spent_outlasts_the_death_of_every_keeper(self) -> None:
        self.up(2)
        program = (BIN.parent / "tests/hoarder", 30, self.release_file)
        job = self.troth("submit", "--no-checkpoints", "--", *program).strip()
        before = eventually("it has spent some", lambda: self.job(job)["network_bytes"])
        self.kill_machines("m0", "m1")
        self.troth("up")
        self.assertGreaterEqual(self.job(job)["network_bytes"], before, "its figures went back")

    def test_what_a_job_has_spent_does_not_fall_when_its_coordinator_is_cut_off(self) -> None:
        self.up_apart(3)
        self.await_all_up()
        program = (BIN.parent / "tests/strained_jobs", "large_arguments", self.scratch, 0)
        job = self.troth("submit", "--machines", "3:3", "--", *program).strip()
        eventually("it has spent some", lambda: self.job(job)["cpu_seconds"])
        first = self.status()["coordinator"]
        other = self.split([first])[0]
        shown = [0.0]
        while (status := self.seen_from(first))["coordinator"] == first and not status["problem"]:
            shown.append(status["jobs"][0]["cpu_seconds"])
        eventually("another leads", lambda: self.seen_from(other)["coordinator"] not in (None, first))
        (after,) = eventually("it lists the job", lambda: self.seen_from(other)["jobs"])
        self.assertGreaterEqual(after["cpu_seconds"], max(shown), "its figures went back")

    def test_a_link_that_turns_lossy_under_a_running_job_is_left_out(self) -> None:
        self.up_apart(4)
        job = self.submit_held(options=("--no-checkpoints",))
        eventually("it runs", lambda: any(each["running_at"] for each in self.job(job)["history"]))
        lossy = self.bystanders()[-1]
        rule = 'table ip t { chain c { type filter hook input priority 0; iifname "wire" %s drop; }; }'
        nft = ["nsenter", f"--net=/run/netns/{lossy}", "nft", "-f", "-"]
        subprocess.run(nft, input=rule % "numgen random mod 100 < 25", text=True, check=True)
        deadline = time.monotonic() + 25
        while not self.machine(lossy)["fault"]:
            self.assertLess(time.monotonic(), deadline, "the lossy machine is still in use")
            time.sleep(0.2)
