"""Open bugs of `retire`, of the check of a folder, and of commands after an upgrade."""

import json

from harness import ClusterTest, eventually


class UpkeepTest(ClusterTest):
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
