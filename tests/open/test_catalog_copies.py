"""Copies of a cluster that still mix with their original."""

import json
import pathlib
import sys

from harness import eventually

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster/keepers"))

from test_founding import KeeperCase  # noqa: E402

ISOLATED = True


class PartialCopyTest(KeeperCase):
    def test_a_new_machine_of_a_copy_does_not_greet_one_that_was_not_copied(self) -> None:
        for index in range(4):
            self.keeper(index)
            if index >= 2:
                self.troth("ready", "--machines", index + 1)
        self.troth("down")
        self.start_copy()
        joining = ("--join", "127.0.0.2:7100", "--credentials", self.dir / "credentials", "--workers", 1)
        self.succeed("keeper", "--dir", "new", "--name", "new", *joining, "--detach")
        self.succeed("ready", "--dir", "new", "--machines", 4)
        peers = self.scratch / "new/peers"
        eventually("it knows the others", lambda: peers.exists() and len(peers.read_text().split()) == 4)
        self.succeed("down", "--dir", "new")
        for index in range(4):
            self.keeper(index)
        self.troth("ready", "--machines", 4)
        self.attempt("keeper", "--dir", "new", "--detach")
        self.attempt("ready", "--dir", self.dir, "--machines", 5, "--timeout", 5)
        status = json.loads(self.attempt("status", "--dir", self.dir, "--json")[1] or "{}")
        names = [each["name"] for each in status.get("machines", [])]
        self.assertEqual(names, ["m0", "m1", "m2", "m3"], "the copy has reached the original")
