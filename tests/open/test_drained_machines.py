"""The catalog does not record that a machine was drained, so after a restart it is unheard like any other."""

from account.test_pasts import PastCase
from giving_way.test_giving_way import LONG_GRACE
from harness import eventually


class DrainedTest(PastCase):
    def test_a_machine_that_was_drained_before_a_restart_holds_up_no_deletion(self) -> None:
        self.up(4, *LONG_GRACE)
        self.troth("hold", job := self.pen_pal("echo"))
        self.give_notice("m3")
        self.troth("down")
        self.start_keepers("m0", "m1", "m2")
        eventually("it is down", lambda: self.machine("m3")["state"] == "down")
        self.troth("cancel", job)
        self.troth("delete", job)
