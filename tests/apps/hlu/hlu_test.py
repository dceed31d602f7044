"""troth-hlu gives the checker's digest on every kind of cluster, and leaks nothing."""

import subprocess
import unittest
from typing import Sequence

from jobs import BUILD, JobTest, Shape

HLU = BUILD / "bin/troth-hlu"
CHECK = BUILD / "bin/troth-hlu-check"
SIMULATOR = BUILD / "bin/troth-hlu-sim"
TINY = ["--profile", "tiny"]
# Leaves and panels of unequal sizes, and large enough to have low-rank blocks of several panels.
UNEVEN = ["--unknowns", "9001"]


class Agreement(JobTest):
    def assert_agrees(self, shape: Shape, *problem: str, hints: Sequence[str] = ()) -> None:
        expected = subprocess.run([CHECK, *problem], capture_output=True, text=True, check=True).stdout.strip()
        self.assertRegex(expected, "^[0-9a-f]{16}$")
        self.assertEqual(self.result_of(shape, [HLU, *problem, *hints]), expected)


class Direct(Agreement):
    def test_one_worker(self) -> None:
        self.assert_agrees(Shape(nodes=1, workers=1), *TINY)

    def test_other_seeds(self) -> None:
        for seed in ("2", "3"):
            self.assert_agrees(Shape(nodes=1, workers=4), *TINY, "--seed", seed)

    def test_uneven_size(self) -> None:
        self.assert_agrees(Shape(nodes=1, workers=4), *UNEVEN)

    def test_without_hints(self) -> None:
        self.assert_agrees(Shape(nodes=1, workers=4), *TINY, hints=["--no-hints"])

    def test_wrong_guesses_at_rank_tests_change_nothing(self) -> None:
        self.assert_agrees(Shape(nodes=1, workers=4), *UNEVEN, hints=["--lookahead", "4096"])

    def test_a_wrong_profile_is_named(self) -> None:
        ended = subprocess.run([HLU, "--profile", "huge"], capture_output=True, text=True, timeout=60)
        self.assertNotEqual(ended.returncode, 0)
        self.assertIn("huge", ended.stderr)


class Simulated(unittest.TestCase):
    """The simulator fails by itself on a wrong digest or a leak."""

    def simulate(self, *cluster: str) -> dict[str, int]:
        ended = subprocess.run([SIMULATOR, *cluster, "--", *UNEVEN], capture_output=True, text=True, timeout=600)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        return {name: int(count) for name, count in map(str.split, ended.stdout.splitlines())}

    def test_a_slow_network_takes_longer_and_none_beats_the_bound(self) -> None:
        fast = self.simulate("--cluster", "rdma")
        slow = self.simulate("--cluster", "virtual")
        self.assertLess(fast["bound_us"], fast["simulated_us"])
        self.assertLess(fast["simulated_us"], slow["simulated_us"])

    def test_tiles_make_many_small_machines_faster_than_whole_strips(self) -> None:
        cluster = ["--cluster", "virtual", "--workers", "1"]
        few, many = (self.simulate(*cluster, "--machines", count) for count in ("40", "64"))
        self.assertLess(many["simulated_us"], 0.8 * few["simulated_us"])

    def test_the_verbs_of_a_card_give_the_same_digest_with_more_trips(self) -> None:
        cluster = ["--cluster", "ethernet", "--machines", "8"]
        self.assertGreater(self.simulate(*cluster, "--plain-verbs")["packets"], self.simulate(*cluster)["packets"])

    def test_a_lost_machine(self) -> None:
        for machines in ("8", "12"):  # The second number looks ahead.
            counts = self.simulate("--cluster", "virtual", "--machines", machines, "--checkpoints", "--checkpoint-ms",
                                   "30", "--lose-at-us", "300000")
            self.assertEqual(counts["attempts_ended"], 1)
            self.assertGreater(counts["restored_tasks"], 0)


class Cluster(Agreement):
    def test_shared_memory(self) -> None:
        self.assert_agrees(Shape(nodes=8, workers=1, transport="shm"), *TINY)

    def test_machines(self) -> None:
        self.assert_agrees(Shape(nodes=2, workers=1, transport="tcp", machines=4), *UNEVEN)

    def test_enough_machines_to_fetch_ahead(self) -> None:
        self.assert_agrees(Shape(nodes=1, workers=1, transport="shm", machines=9), *UNEVEN)

    def test_a_team_for_each_system(self) -> None:
        for systems in ("2", "5"):
            shape = Shape(nodes=1, workers=2, transport="shm", machines=4)
            self.assert_agrees(shape, "--unknowns", "2048", "--systems", systems)

    def test_other_strips(self) -> None:
        shape = Shape(nodes=1, workers=2, transport="shm", machines=3)
        self.assert_agrees(shape, *TINY, hints=["--narrow-strip=100", "--wide-strip=700", "--local-sweeps=512"])

    def test_machines_without_hints(self) -> None:
        self.assert_agrees(Shape(nodes=1, workers=2, transport="shm", machines=3), *TINY, hints=["--no-hints"])


if __name__ == "__main__":
    unittest.main()
