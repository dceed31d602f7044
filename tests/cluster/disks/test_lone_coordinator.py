"""A coordinator that reaches only a site's etcd can run a job alone."""

import unittest

from harness import eventually
from isolation import isolate
from site_etcd import SiteEtcd
from test_isolated import IsolatedCase


class LoneCoordinatorTest(IsolatedCase):
    def keeper_options(self) -> tuple[object, ...]:
        return SiteEtcd(self, 7100, "10.0.0.254").options

    def test_a_narrow_jobs_checkpoint_outlasts_a_coordinator_that_reaches_only_a_sites_etcd(self) -> None:
        self.up_apart(4)
        old = self.status()["coordinator"]
        jobs = [self.submit_held(options=("--machines", 2)) for _ in range(2)]
        for job in jobs:
            self.await_checkpoint(job)
        (job,) = (job for job in jobs if any(self.folder(old).glob(f"work/{job}*")))
        rest = self.split([old])

        def resumed() -> list[int]:
            status = self.seen_from(rest[0])
            (report,) = (each for each in status["jobs"] if each["id"] == job)
            last = report["history"][-1]
            is_new = status["coordinator"] in rest and last["attempt"] > 1
            return [last["checkpoint"]] if is_new and last["running_at"] and not last["ended_because"] else []

        self.assertGreater(eventually("the others run it", resumed)[0], 0, "started again from its root")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
