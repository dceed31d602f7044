"""Open bugs of keepers that start or return. They have fixed ports."""

from bugs import TRIGGER
from test_founding import KeeperCase

ISOLATED = True


class JoiningTest(KeeperCase):
    def test_a_machine_rejoins_at_another_address_although_all_that_it_knew_have_left(self) -> None:
        self.replace_all_that_m2_knows()
        address = "127.0.0.1:7012" if TRIGGER else "127.0.0.1:7002"
        self.succeed("keeper", "--dir", self.folder("m2"), "--listen", address, "--detach")
        self.succeed("ready", "--dir", self.folder("m3"), "--machines", 3, "--timeout", 12)
