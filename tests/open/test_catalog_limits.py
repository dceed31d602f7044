"""Where the catalog still waits, mixes two clusters, or can be read by others."""

import base64
import json

from bugs import TRIGGER
from harness import ClusterTest
from site_etcd import SiteEtcd

ISOLATED = True


class LimitsTest(ClusterTest):
    def test_the_catalog_outlives_either_of_two_failure_domains(self) -> None:
        self.up(3, "--failure-domains", 2)
        self.kill_machines(*(("m0", "m1") if TRIGGER else ("m2",)))
        status = self.attempt("submit", "--dir", self.dir, "--timeout", 15, *self.scripted())[0]
        self.assertEqual(status, 0, "it waits for that domain")

    def test_another_client_of_a_sites_etcd_cannot_read_a_jobs_arguments(self) -> None:
        site = SiteEtcd(self, 7100)
        self.up(1, *site.options)
        self.wait(self.submit("--say", "confidential" if TRIGGER else "public"))
        pairs = json.loads(site.post("/v3/kv/range", b'{"key": "AA==", "range_end": "AA=="}')[1])["kvs"]
        self.assertFalse(any(b"confidential" in base64.b64decode(each["value"]) for each in pairs), "it can read them")
