"""A keeper's own folder is told from an image of its disk, where each machine has an address of its own."""

import subprocess
import unittest

from harness import BIN, eventually
from isolation import isolate, shell
from test_isolated import IsolatedCase


class OwnFolderTest(IsolatedCase):
    def status_after_a_boot(self, host: str) -> str:
        """What `status` complains of in m1's folder, on that host and in another boot than its keeper's."""
        (self.scratch / "boot").write_text("another\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        words = ["nsenter", f"--net=/run/netns/{host}", "unshare", "-m", "sh", "-c", script, self.scratch / "boot"]
        words += [BIN / "troth", "status", "--dir", self.folder("m1")]
        done = subprocess.run(words, env=self.environment, text=True, capture_output=True, check=False)
        self.assertEqual(done.returncode != 0, bool(done.stderr))
        return done.stderr

    def lose_m1(self) -> None:
        peers = self.folder("m1") / "peers"
        eventually("it knows the others", lambda: peers.exists() and peers.read_text().count(":") == 2)
        self.kill_machines("m1")
        eventually("m1 is down", lambda: self.machine("m1")["state"] == "down")

    def test_an_image_of_a_disk_is_refused_on_another_host(self) -> None:
        self.up_apart(3)
        self.lose_m1()
        self.assertIn("may be a copy", self.status_after_a_boot("m2"))
        self.assertEqual(self.status_after_a_boot("m1"), "")

    def test_an_earlier_versions_folder_serves_only_on_its_own_host(self) -> None:
        self.up_apart(3)
        self.lose_m1()
        own = self.folder("m1")
        (own / "keeper.lock").write_text("")  # as those versions left it
        self.assertIn("may be a copy", self.status_after_a_boot("m2"))
        # No host keeps its files on ramfs, so it stands in for a network's file system.
        shell(f"cp -a {own} {self.scratch / 'files'}")
        shell(f"mount -t ramfs shared {own}")
        self.addCleanup(shell, f"umount --lazy {own}")
        shell(f"cp -a {self.scratch / 'files'}/. {own}")
        self.assertIn("may be a copy", self.status_after_a_boot("m2"))
        self.assertEqual(self.status_after_a_boot("m1"), "")


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
