"""Keys and certificates that are replaced in their files."""

import shutil
import subprocess
import unittest

from by_hand import ByHand
from isolation import isolate
from site_etcd import SiteEtcd


class KeyTest(ByHand):
    def test_a_copy_keeps_its_keys_when_its_command_still_names_the_originals(self) -> None:
        self.start_keepers(1)
        self.stop_all()
        copy = shutil.copytree(self.folder("m0"), self.scratch / "copy")
        self.restart(copy, "--copy", "--listen", "127.0.0.1:7100")
        self.succeed("ready", "--dir", copy, "--machines", 1)
        self.succeed("rekey", "--dir", copy, "--to", "127.0.0.1:7100")
        self.succeed("down", "--dir", copy)
        key = (copy / "credentials/authority.key").read_bytes()
        self.start_keepers(1)
        for _ in range(3):
            self.troth("rekey", "--to", "127.0.0.1:7000")
        self.restart(copy, "--credentials", self.dir / "credentials")
        self.assertTrue((copy / "credentials/authority.key").read_bytes() == key)
        shutil.copytree(self.dir / "credentials", self.scratch / "client/credentials")
        self.assert_refused("does not accept", "status", "--dir", "client", "--connect", "127.0.0.1:7100")

    def test_renewed_certificates_of_the_sites_etcd_are_read(self) -> None:
        site = SiteEtcd(self, 7100)
        self.up(2, *site.options)
        self.wait(self.submit())
        self.succeed("credentials", "renewed")
        subprocess.run(["cp", "-rT", self.scratch / "renewed", site.keys], check=True)
        site.restart("data")
        self.wait(self.submit())


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)
