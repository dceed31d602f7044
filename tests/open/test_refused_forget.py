"""`forget` rebuilds a stalled catalog before its coordinator can refuse."""

from lives.test_set_aside import SetAsideCase


class RefusedForgetTest(SetAsideCase):
    def test_a_forget_that_is_refused_for_an_unheard_machine_leaves_the_catalog_waiting(self) -> None:
        self.up(3)
        self.troth("down")
        self.start_keepers("m0", "m1")
        self.assert_refused("--unheard", "forget", "--dir", self.dir, "m2")
        self.assertIsNone(self.status()["coordinator"], "the catalog has gone on without it")
