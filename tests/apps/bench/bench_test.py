"""Every benchmark checks its own answer, so each only has to finish and give a figure."""

import unittest

from jobs import BUILD, JobTest, Shape

BENCH = BUILD / "bin/troth-bench"
ONE_NODE = Shape(nodes=1, workers=2)
TCP = Shape(nodes=3, workers=1, transport="tcp")


class Benchmarks(JobTest):
    def test_every_benchmark_gives_a_figure(self) -> None:
        for shape in (Shape(nodes=2, workers=1), TCP):
            rows = [line.split() for line in self.result_of(shape, [BENCH, "all", "--quick"]).splitlines()]
            figures = {row[0]: float(row[1]) for row in rows}
            promised = {"empty", "wait-local", "wait-remote", "hop", "metg", "tiled-lu", "hot", "tree-search"}
            self.assertLessEqual(promised, set(figures))
            self.assertGreater(min(figures.values()), 0, figures)

    def test_the_irregular_programs_agree_with_their_sequential_versions(self) -> None:
        bounded = ("descent", "outbreak", "circuit", "overlay", "patches", "ledgers")
        for name in ("pagerank", "skewed-sort", "galaxy", "islands", "walkers", *bounded):
            for seed, shape in enumerate((ONE_NODE, TCP)):
                with self.subTest(name=name, shape=shape):
                    self.assertGreater(float(self.result_of(shape, [BENCH, name, "--quick", "--seed", seed])), 0)

    def test_streams_give_a_figure(self) -> None:
        self.assertGreater(float(self.result_of(TCP, [BENCH, "stream", "--quick", "--bytes", "32KiB"])), 0)

    def test_hot_readers_may_attach_at_any_time(self) -> None:
        for mode in ("after", "mixed", "nested"):
            command = [BENCH, "hot", "--quick", "--mode", mode, "--bytes", "1MiB", "--readers", 100]
            self.assertGreater(float(self.result_of(TCP, command)), 0)

    def test_bad_requests_are_explained(self) -> None:
        self.assert_fails(ONE_NODE, [BENCH, "warp"], "warp", "tiled-lu")
        self.assert_fails(ONE_NODE, [BENCH, "hot", "--bytes", 0], "--bytes")
        self.assert_fails(ONE_NODE, [BENCH, "tree-search", "--seconds", 0], "--seconds")
        self.assert_fails(ONE_NODE, [BENCH, "wait-remote"], "two nodes")
        self.assertIn("wake-p99", self.result_of(ONE_NODE, [BENCH, "--help"]))


if __name__ == "__main__":
    unittest.main()
