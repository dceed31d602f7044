"""Open bugs of dropping and of tight budgets, which the simulator shows."""

import re

from bugs import TRIGGER
from harness import BIN
from programs import ProgramTest, output_of


class SimulatedTest(ProgramTest):
    def test_a_future_that_a_stolen_task_returned_keeps_no_trial(self) -> None:
        self.assert_passes("sim_test", "Dropping.DISABLED_NorDoesOneThatAStolenTaskReturned")

    def test_a_future_that_was_returned_before_the_first_trial_keeps_none(self) -> None:
        self.assert_passes("sim_test", "Dropping.DISABLED_NorDoesOneThatWasReturnedBeforeTheFirstTrial")

    def test_a_drop_catches_steps_after_very_many_droppable_ones(self) -> None:
        self.assert_passes("sim_test", "Dropping.DISABLED_NorAfterVeryManyDroppableOnes")

    def test_a_lazy_list_that_changes_machines_ends_with_its_reader(self) -> None:
        self.assert_passes("sim_test", "Dropping.DISABLED_NorDoesALazyListThatChangesMachines")

    def test_coroutines_pin_no_more_than_leaves_them_room(self) -> None:
        self.assert_passes("sim_test", "Eviction.DISABLED_CoroutinesPinNoMoreThanLeavesThemRoom")

    def test_a_job_that_has_yet_to_evict_pins_no_more_than_leaves_it_room(self) -> None:
        self.assert_passes("sim_test", "Eviction.DISABLED_NorDoTheTasksOfAJobThatHasYetToEvict")

    def test_a_home_sends_few_copies_beside_relays_without_room(self) -> None:
        self.assert_passes("sim_test", "Arrival.DISABLED_AHomeSendsFewCopiesBesideRelaysWithoutRoom")

    def test_a_home_sends_few_copies_of_thousands_of_hot_values(self) -> None:
        self.assert_passes("sim_test", "HotValue.DISABLED_NorWhenItsWindowIsTakenAtEveryChildOfItsHome")

    def test_a_job_that_evicts_on_several_machines_keeps_half_of_its_cores_busy(self) -> None:
        cluster = ("--cluster", "rdma", "--machines", 4, "--workers", 4, "--memory-mib", 32 if TRIGGER else 4000)
        for seed in range(1, 6):
            said = output_of(BIN / "troth-hlu-sim", *cluster, "--seed", seed, "--", "--unknowns", 16384)
            times = {name: int(value) for name, value in re.findall(r"(\w+)_us +(\d+)", said)}
            self.assertGreater(times["work"] / times["simulated"], 8, "most of 16 cores were idle")
