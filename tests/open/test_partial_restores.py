"""Only the catalog's holders are restored, so another machine remembers the past that they have lost."""

from account import test_strays as strays
from bugs import TRIGGER


class PartialRestoreTest(strays.StrayTest):
    def test_a_machine_of_the_lost_past_that_returns_during_a_drain_stalls_nothing(self) -> None:
        self.give_notice_beside_an_absent_copy(restores_the_absent=not TRIGGER)
