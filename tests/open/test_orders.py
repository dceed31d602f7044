"""Open bugs in which held tasks are let go."""

from programs import ProgramTest


class OrderTest(ProgramTest):
    def test_the_first_gather_of_its_kind_leaves_room_for_a_slow_task(self) -> None:
        self.assert_passes("sim_test", "Standstill.DISABLED_TheFirstGatherOfItsKindLeavesRoomForASlowTask")
