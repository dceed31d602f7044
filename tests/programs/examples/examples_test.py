"""Each example gives the right answer, run directly and on a cluster."""

import math
import random
import re
import unittest

from jobs import BUILD, JobTest, Shape

SHAPES = (Shape(nodes=1, workers=2), Shape(nodes=3, workers=1, transport="tcp"))


def common_length(first: bytes, second: bytes) -> int:
    """The longest common subsequence, by the bit-parallel method, which shares nothing with the example."""
    masks = {byte: sum(1 << i for i, other in enumerate(first) if other == byte) for byte in set(second)}
    everything = (1 << len(first)) - 1
    row = everything
    for byte in second:
        matches = row & masks[byte]
        row = ((row + matches) | (row - matches)) & everything
    return len(first) - row.bit_count()


def shortest_tour(distance: list[list[int]]) -> int:
    """By dynamic programming over the sets of cities visited, where the example searches."""
    size = len(distance)
    paths = {(1, 0): 0}
    for _ in range(size - 1):
        longer: dict[tuple[int, int], int] = {}
        for (seen, last), length in paths.items():
            for city in (city for city in range(size) if not seen >> city & 1):
                key, total = (seen | 1 << city, city), length + distance[last][city]
                longer[key] = min(longer.get(key, total), total)
        paths = longer
    return min(length + distance[last][0] for (_, last), length in paths.items())


def colour_sizes(edges: list[tuple[int, int]]) -> list[int]:
    """Greedy colouring of one vertex after another, by falling degree."""
    graph: dict[int, set[int]] = {}
    for one, other in edges:
        graph.setdefault(one, set()).add(other)
        graph.setdefault(other, set()).add(one)
    colours: dict[int, int] = {}
    for vertex in sorted(graph, key=lambda vertex: (len(graph[vertex]), vertex), reverse=True):
        taken = {colours.get(neighbour) for neighbour in graph[vertex]}
        colours[vertex] = next(colour for colour in range(len(graph)) if colour not in taken)
    return [list(colours.values()).count(colour) for colour in sorted(set(colours.values()))]


class Examples(JobTest):
    def test_fib(self) -> None:
        for shape in SHAPES:
            self.assertEqual(self.result_of(shape, [BUILD / "bin/fib", 24]), "46368")
        self.assert_fails(SHAPES[0], [BUILD / "bin/fib"], "usage")

    def test_wavefront(self) -> None:
        draw = random.Random(1)
        for shape, sizes in zip(SHAPES * 2, [(5000, 3500), (3072, 4096), (0, 10), (1, 1025)]):
            texts = [bytes(draw.choices(b"acgt", k=size)) for size in sizes]
            for name, text in zip("ab", texts):
                (self.folder / name).write_bytes(text)
            result = self.result_of(shape, [BUILD / "bin/wavefront", "a", "b"], ["a", "b"])
            self.assertEqual(int(result), common_length(*texts))

    def test_tree_merge(self) -> None:
        words = [f"w{number}" for number in random.Random(2).choices(range(300), k=501)]
        for shape in SHAPES:
            result = self.result_of(shape, [BUILD / "bin/tree_merge", *words])
            self.assertEqual(result, f"[{', '.join(sorted(words))}]")

    def test_salesman(self) -> None:
        draw = random.Random(3)
        for shape, size in zip(SHAPES * 2, [13, 14, 1, 2]):
            cities = [(draw.randrange(1000), draw.randrange(1000)) for _ in range(size)]
            distance = [[math.isqrt((x - u) ** 2 + (y - v) ** 2) for u, v in cities] for x, y in cities]
            result = self.result_of(shape, [BUILD / "bin/salesman", *(n for city in cities for n in city)])
            *tour, length, _ = map(int, re.findall(r"\d+", result))
            self.assertEqual(length, shortest_tour(distance))
            self.assertEqual(length, sum(distance[a][b] for a, b in zip(tour, tour[1:])))
            self.assertEqual(sorted(tour), [0, *range(size)])

    def test_knapsack(self) -> None:
        draw = random.Random(5)
        items = [(draw.randrange(1, 60), draw.randrange(100)) for _ in range(60)]
        best = [0] * 501
        for weight, worth in items:
            best = [max(own, best[room - weight] + worth if room >= weight else 0) for room, own in enumerate(best)]
        for shape in SHAPES:
            result = self.result_of(shape, [BUILD / "bin/knapsack", 500, *(n for item in items for n in item)])
            self.assertEqual(int(result), best[-1])

    def test_factoring(self) -> None:
        for shape in SHAPES:
            for number, least in ((3_000_017 * 1_000_000_007, 3_000_017), (1_000_000_007, 1_000_000_007)):
                self.assertEqual(self.result_of(shape, [BUILD / "bin/factoring", number]), str(least))

    def test_colouring(self) -> None:
        draw = random.Random(4)
        edges = [(vertex, int(vertex * draw.random() ** 2)) for vertex in range(1, 3000) for _ in range(5)]
        (self.folder / "edges").write_text("".join(f"{one} {other}\n" for one, other in edges))
        for shape in SHAPES:
            result = self.result_of(shape, [BUILD / "bin/colouring", "edges"], ["edges"])
            self.assertEqual(result, str(colour_sizes(edges)))
        (self.folder / "edges").write_text("1 2\n3 x\n")
        self.assert_fails(SHAPES[0], [BUILD / "bin/colouring", "edges"], "pairs of numbers")


if __name__ == "__main__":
    unittest.main()
