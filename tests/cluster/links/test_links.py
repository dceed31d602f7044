"""A link that carries heartbeats and little else holds up no job."""

import os
import subprocess
import unittest

from harness import eventually
from isolation import isolate, shell
from test_isolated import IsolatedCase


class LinkCase(IsolatedCase):
    def throttle(self, name: str, rate: str = "1mbit") -> None:
        shell(f"tc qdisc add dev to-{name} root tbf rate {rate} burst 100k latency 100ms")

    def input_of(self, size: int) -> object:
        (self.scratch / "input").write_bytes(os.urandom(size))
        return self.scratch / "input"


class ThinLinkTest(LinkCase):
    def test_a_coordinator_on_a_thin_link_is_replaced(self) -> None:
        self.up_apart(4)
        old, witness = self.status()["coordinator"], self.bystanders()[0]
        self.throttle(old)
        upload = self.start("submit", "--dir", self.dir, *self.scripted(self.input_of(20_000_000)))  # fills the link
        self.addCleanup(upload.communicate)
        self.addCleanup(upload.kill)
        ask = ("status", "--dir", self.dir, "--connect", f"{self.host(witness)}:7000")
        others = [f"coordinator: {name}\n" for name in self.names if name != old]
        eventually("another coordinates", lambda: any(map(self.attempt(*ask)[1].__contains__, others)))

    def test_a_job_does_not_wait_for_its_input_to_reach_a_machine_on_a_bad_link(self) -> None:
        self.up_apart(5)
        thin, lossy = self.bystanders()[-2:]
        self.throttle(thin)
        rule = 'table ip t { chain c { type filter hook input priority 0; iifname "wire" %s drop; }; }'
        nft = ["nsenter", f"--net=/run/netns/{lossy}", "nft", "-f", "-"]
        subprocess.run(nft, input=rule % "numgen random mod 100 < 40", text=True, check=True)
        self.assertEqual(self.wait(self.submit(self.input_of(20_000_000)))["machines"], 3)


class ThinNetworkTest(LinkCase):
    def test_no_machine_is_given_up_where_every_link_is_thin(self) -> None:
        self.up_apart(3)
        for name in self.names:
            self.throttle(name, "2mbit")
        job = self.submit("--rounds", 100, options=("--no-checkpoints",))
        report = self.wait(job)
        self.assertEqual((report["attempts"], report["machines"]), (1, 3), report["history"])


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
