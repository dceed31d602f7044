"""A machine that holds no catalog, and reaches only one of its holders."""

import subprocess
import unittest

from harness import BIN, eventually
from isolation import isolate
from test_isolated import IsolatedCase


class PartialCuts(IsolatedCase):
    def test_it_rejoins_through_that_one(self) -> None:
        self.up_apart(4)
        status = self.status()
        holders, coordinator = status["catalog"]["holders"], status["coordinator"]
        (outsider,) = set(self.names) - set(holders)
        near = coordinator if coordinator in holders else holders[0]
        far = [name for name in holders if name != near]
        self.kill_machines(outsider)
        eventually("it is missed", lambda: self.machine(outsider)["state"] == "down")
        self.mute([outsider], far)
        self.mute(far, [outsider])
        start = f"keeper --dir {self.folder(outsider)} --join {self.host(near)}:7000 --detach"
        there = ["nsenter", f"--net=/run/netns/{outsider}", str(BIN / "troth")]
        subprocess.run([*there, *start.split()], env=self.environment, capture_output=True, check=True)
        eventually("it is back", lambda: self.machine(outsider)["state"] == "up")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
