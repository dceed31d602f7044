"""Open bugs of the coordinator and the queue."""

import pathlib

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
