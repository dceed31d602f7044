"""The programs that give their work and their longest chain. Each checks its own answer."""

import subprocess
import unittest

from jobs import BUILD, JobTest, Shape

BENCH = BUILD / "bin/troth-bench"
SIMULATOR = [BUILD / "bin/troth-bench-sim", "--cluster", "virtual", "--machines", 4, "--workers", 2]
TCP = Shape(nodes=3, workers=1, transport="tcp")


def output_of(command: list) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def figures_in(text: str) -> dict[str, float]:
    return {name: float(figure) for name, figure in map(str.split, text.splitlines())}


class TimedPrograms(JobTest):
    def assert_right_everywhere(self, *arguments: object) -> None:
        with self.subTest(arguments=arguments):
            direct = figures_in(output_of([BENCH, *arguments]))
            cluster = figures_in(self.result_of(TCP, [BENCH, *arguments]))
            simulated = figures_in(output_of([*SIMULATOR, *arguments]))
            self.assertTrue(0 < direct["chain"] < direct["work"], direct)
            for other in (cluster, simulated):
                self.assertEqual((other["work"], other["chain"]), (direct["work"], direct["chain"]))
            # No scheduler can beat a true bound, and the simulator's clock has no noise.
            self.assertGreaterEqual(simulated["seconds"], max(direct["chain"], direct["work"] / 8))

    def test_uts_has_the_published_counts(self) -> None:
        for tree in ("T1", "T3"):
            self.assert_right_everywhere("uts", "--tree", tree, "--chunk", 2000)

    def test_uts_with_a_task_for_each_node(self) -> None:
        self.assert_right_everywhere("uts", "--quick")

    def test_every_pattern_of_task_bench(self) -> None:
        for pattern in ("stencil", "nearest", "fft", "spread", "tree"):
            self.assert_right_everywhere("task-bench", "--quick", "--width", 11, "--pattern", pattern)
        self.assert_right_everywhere("task-bench", "--quick", "--width", 11, "--placed")

    def test_the_large_programs_agree_with_their_sequential_evaluations(self) -> None:
        tuned = ("alignment", "endgames", "traffic", "fronts", "catalogue", "clustering")
        only_timed = ("radiation", "joins", "rivers", "cholesky", "treaps", "particles")
        for name in tuned + only_timed:
            self.assert_right_everywhere(name, "--work", 0.2, "--seed", 7)
            with self.subTest(name=name, work="the least"):
                self.assertGreater(figures_in(output_of([BENCH, name, "--work", 0.001]))["work"], 0)

    def test_the_search_for_the_metg_ends(self) -> None:
        self.assertGreater(float(self.result_of(TCP, [BENCH, "task-bench-metg", "--quick", "--placed"])), 0)
        self.assertGreater(figures_in(output_of([*SIMULATOR, "task-bench-metg", "--quick"]))["figure"], 0)


if __name__ == "__main__":
    unittest.main()
