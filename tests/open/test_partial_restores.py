"""Only the catalog's holders are restored, so another machine remembers the past that they have lost."""

import os
import shutil
import signal
import time

from account.test_pasts import PastCase
from bugs import TRIGGER
from giving_way.test_giving_way import LONG_GRACE
from harness import eventually


class PartialRestoreTest(PastCase):
    def test_a_machine_of_the_lost_past_that_returns_during_a_drain_joins(self) -> None:
        self.up(4, *LONG_GRACE)
        holders = self.settle()["catalog"]["holders"]
        (away,) = set(self.names()) - set(holders)
        catalogs = [f"{name}/catalog" for name in holders] * TRIGGER
        self.back_up(*catalogs)
        self.troth("up")
        self.wait(self.submit())
        self.restore(*catalogs)
        self.start_keepers(*holders)
        self.troth("ready", "--machines", 3)
        leaver = self.settle()["coordinator"]
        keeper = eventually("it has reported", lambda: self.machine(leaver)["keeper_pid"])
        os.kill(keeper, signal.SIGTERM)
        time.sleep(2)
        self.start_keepers(away)
        eventually("it has left", lambda: keeper not in self.processes())
        shutil.rmtree(self.folder(leaver) / "catalog")
        self.submit()
        self.start_keepers(leaver)
        eventually("the machine of the lost past has joined", lambda: self.machine(away)["state"] == "up")
