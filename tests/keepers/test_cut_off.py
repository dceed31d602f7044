"""Commands that reach only the smaller side of a partition."""

import subprocess
import unittest

import test_isolated
from harness import BIN, eventually
from isolation import isolate


class CutOffTest(test_isolated.IsolatedCase):
    def test_down_fails_if_keepers_that_it_cannot_reach_may_be_running(self) -> None:
        self.up_apart(3)
        alone = self.status()["coordinator"]
        self.split([alone])

        def there(command: str, *options: str) -> "subprocess.CompletedProcess[str]":
            words = ["nsenter", f"--net=/run/netns/{alone}", BIN / "troth", command, "--dir", self.folder(alone)]
            return subprocess.run([*words, *options], env=self.environment, text=True, capture_output=True, check=False)

        eventually("it has given the others up", lambda: there("status", "--json").stdout.count('"down"') == 2)
        outcome = there("down")
        self.assertEqual(outcome.returncode, 1)
        self.assertIn("may still be running", outcome.stderr)


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
