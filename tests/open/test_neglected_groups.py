"""An open bug of groups beside a trunk that is too busy to ask for them."""

import os
import signal

from harness import eventually
from rounds.test_busy_trunks import BusyTrunkCase


class NeglectTest(BusyTrunkCase):
    def test_groups_give_way_after_the_roots_machine_has_left(self) -> None:
        job = self.make_busy("marked")
        (offered,) = self.dir.glob("machines/*/work/*.offered")
        keeper = self.machine(offered.parents[1].name)["keeper_pid"]
        os.kill(keeper, signal.SIGTERM)
        eventually("it has left", lambda: keeper not in self.processes())
        self.await_more(100, "trunk")
        self.await_more(600, "other")
        self.troth("hold", job)
        self.end("trunk")
        self.troth("resume", job)
        self.await_more(200, "other")
        self.assert_none_began_again(job)
        self.assertLess(self.repeats("other"), 100)
        self.assertEqual(self.wait(job)["groups"]["done"], 3)
