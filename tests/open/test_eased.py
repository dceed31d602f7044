"""The strict forms of tests that were eased. journal/testing/eased-tests.md names the looser ones that stand guard."""

import tempfile

from harness import BIN
from programs import ProgramTest, output_of


class EasedTest(ProgramTest):
    def test_stashes_add_nothing_to_the_heaps_peak_as_sizes_shift(self) -> None:
        self.assert_passes("heap_test", "Heap.DISABLED_StashesAddNothingToThePeakAsSizesShift")

    def test_two_thousand_peers_leave_four_mebibytes(self) -> None:
        self.assert_passes("rma_test", "LargeCluster.DISABLED_TwoThousandPeersLeaveFourMebibytes")

    def test_a_new_job_ends_in_time_beside_a_coordinator_on_a_thin_link(self) -> None:
        with tempfile.TemporaryDirectory() as logs:
            output = output_of(BIN / "troth-chaos", "--out", logs, "thin_link:1")
        self.assertTrue(" 0 failed" in output, output)
