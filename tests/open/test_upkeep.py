"""Open bugs of `retire`, of the check of a folder, and of commands after an upgrade."""

import json
import os
import unittest

from bugs import TRIGGER
from harness import ClusterTest, eventually


class UpkeepTest(ClusterTest):
    def test_a_machine_that_crashes_before_a_killed_retire_is_repeated_is_not_called_retired(self) -> None:
        self.up(4)
        addresses = [self.machine(name)["address"] for name in ("m3", "m0", "m1", "m2")]
        # As a command leaves it that is killed just before it stops the keeper.
        (self.dir / "retiring-m3").write_text("\n".join(addresses) + "\n")
        self.kill_machines("m3")
        succeeded = self.attempt("retire", "--dir", self.dir, "m3")[0] == 0
        self.assertEqual(succeeded, (self.folder("m3") / "retired").exists(), "it is called retired, and would rejoin")

    def test_the_folder_of_a_keeper_that_has_not_started_since_an_upgrade_serves_commands(self) -> None:
        self.up(2)
        own = self.folder("m1")
        eventually("it knows the other", lambda: (own / "peers").exists() and ":" in (own / "peers").read_text())
        self.troth("down")
        # As e7665cb left it.
        (own / "keeper.lock").write_text("")
        (own / "keeper.spare").unlink()
        settings = json.loads((own / "keeper.json").read_text())
        del settings["last_dir"]
        (own / "keeper.json").write_text(json.dumps(settings))
        self.succeed("keeper", "--dir", self.folder("m0"), "--detach")
        self.succeed("status", "--dir", own)

    @unittest.skipUnless(os.geteuid() == 0, "needs root, to give a folder away")
    def test_a_cluster_is_refused_below_another_accounts_folder(self) -> None:
        self.dir = self.scratch / "project/cluster"
        self.dir.mkdir(parents=True)
        self.scratch.chmod(0o755)
        os.chown(self.dir.parent if TRIGGER else self.dir, 65534, 65534)
        self.assertNotEqual(self.attempt("up", "--dir", self.dir, "--workers", 1)[0], 0, "another could replace it")
