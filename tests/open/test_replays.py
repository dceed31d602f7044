"""Open bugs in what a restore costs, and in where it leaves tasks."""

from programs import ProgramTest


class ReplayTest(ProgramTest):
    def test_a_replay_takes_no_memory_for_each_await_of_shared_buffers(self) -> None:
        self.assert_passes("sim_test", "Replay.DISABLED_TakesNoMemoryForEachAwaitOfSharedBuffers")

    def test_a_pinned_task_with_no_place_keeps_its_node(self) -> None:
        self.assert_passes("sim_test", "Replay.DISABLED_APinnedTaskWithNoPlaceKeepsItsNode")
