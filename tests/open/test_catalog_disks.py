"""Old and damaged disks that the catalog still cannot tell from others."""

import shutil

import test_releases
from harness import eventually

ISOLATED = True


class UpgradeTest(test_releases.ReleasesTest):
    def test_a_holder_on_fixed_ports_with_no_files_rejoins_after_an_upgrade(self) -> None:
        old = self.outdate_m1()
        self.troth("up")
        self.kill_machines("m1")
        self.restore_m1(old)
        shutil.rmtree(self.folder("m1") / "kept")
        self.edit_settings("m1", ports={"first": 20000, "last": 65000})
        self.succeed("keeper", "--dir", self.folder("m1"), "--detach")
        self.assertNotIn("belongs to another cluster", (self.folder("m1") / "keeper.log").read_text())

    def await_releases(self, *machines: str) -> None:
        """Waits until those machines have been told twice what they may remove."""
        for _ in range(2):
            self.wait(job := self.submit())
            self.troth("delete", job)
            for name in machines:
                eventually("it is released", lambda: not list(self.folder(name).glob(f"kept/*/{job}.*")))
