"""Commands that reach only the smaller side of a partition."""

import subprocess
import unittest

import test_isolated
from harness import BIN, eventually
from isolation import isolate


class CutOffTest(test_isolated.IsolatedCase):
    def there(self, name: str, command: str, *options: str) -> "subprocess.CompletedProcess[str]":
        words = ["nsenter", f"--net=/run/netns/{name}", BIN / "troth", command, "--dir", self.folder(name)]
        return subprocess.run([*words, *options], env=self.environment, text=True, capture_output=True, check=False)

    def assert_down_fails(self, name: str) -> None:
        outcome = self.there(name, "down")
        self.assertEqual(outcome.returncode, 1)
        self.assertIn("may still be running", outcome.stderr)

    def test_down_fails_if_keepers_that_it_cannot_reach_may_be_running(self) -> None:
        self.up_apart(3)
        alone = self.status()["coordinator"]
        self.split([alone])
        eventually("it gives the others up", lambda: self.there(alone, "status", "--json").stdout.count('"down"') == 2)
        self.assert_down_fails(alone)

    def test_so_it_does_if_it_reaches_none(self) -> None:
        self.up_apart(2)
        peers = self.folder("m0") / "peers"
        eventually("it knows the other", lambda: peers.exists() and self.host("m1") in peers.read_text())
        self.kill_machines("m0")
        self.split(["m0"])
        self.assert_down_fails("m0")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
