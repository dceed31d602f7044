"""Open bugs in what a restore costs."""

from programs import ProgramTest


class ReplayTest(ProgramTest):
    def test_a_replay_takes_no_memory_for_each_await_of_shared_buffers(self) -> None:
        self.assert_passes("sim_test", "Replay.DISABLED_TakesNoMemoryForEachAwaitOfSharedBuffers")
