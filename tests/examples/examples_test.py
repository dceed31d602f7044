"""Each example gives the right answer, run directly and on a cluster."""

import random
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


if __name__ == "__main__":
    unittest.main()
