"""Where the catalog still waits."""

from bugs import TRIGGER
from harness import ClusterTest

ISOLATED = True


class LimitsTest(ClusterTest):
    def test_the_catalog_outlives_either_of_two_failure_domains(self) -> None:
        self.up(3, "--failure-domains", 2)
        self.kill_machines(*(("m0", "m1") if TRIGGER else ("m2",)))
        status = self.attempt("submit", "--dir", self.dir, "--timeout", 15, *self.scripted())[0]
        self.assertEqual(status, 0, "it waits for that domain")
