"""Systems whose rows or columns differ in size, each from a seed, and their solutions to hundreds of digits."""

import decimal
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

Random = np.random.Generator
as_decimals = np.vectorize(decimal.Decimal, otypes=[object])


@dataclass
class System:
    """`matrix` is rows * even * columns, where those are powers of two and doubles can invert `even`."""

    points: np.ndarray
    matrix: np.ndarray
    load: np.ndarray
    tolerance: float
    words: list[str]
    rows: np.ndarray | float = 1
    columns: np.ndarray | float = 1

    def solution(self) -> np.ndarray:
        even = self.matrix / self.columns / np.reshape(self.rows, (-1, 1))
        load = self.load / self.rows
        solve = eliminate if len(load) < 10 else refine
        with decimal.localcontext(prec=700 if len(load) < 10 else 150):
            if not np.iscomplexobj(even):
                return solve(even, load) / self.columns
            parts = solve(np.block([[even.real, -even.imag], [even.imag, even.real]]), np.r_[load.real, load.imag])
        return (parts[:len(load)] + 1j * parts[len(load):]) / self.columns


def eliminate(matrix: np.ndarray, load: np.ndarray) -> np.ndarray:
    table = as_decimals(np.c_[matrix, load])
    for k in range(len(load)):
        best = k + np.argmax(abs(table[k:, k]))
        table[[k, best]] = table[[best, k]]
        pivot = table[k] / table[k, k]
        table -= np.outer(table[:, k], pivot)
        table[k] = pivot
    return table[:, -1].astype(float)


def refine(matrix: np.ndarray, load: np.ndarray) -> np.ndarray:
    inverse, entries, wanted = np.linalg.inv(matrix), as_decimals(matrix), as_decimals(load)
    x = as_decimals(inverse @ load)
    for _ in range(40):
        step = inverse @ (wanted - entries.dot(x)).astype(float)
        x += as_decimals(step)
        if np.all(abs(step) <= 1e-17 * abs(x.astype(float)) + 1e-100 * float(max(abs(x)))):
            return x.astype(float)
    raise ArithmeticError("the reference does not converge")


def normal(random: Random, shape: int | tuple[int, int], is_complex: bool) -> np.ndarray:
    return random.normal(size=shape) + (1j * random.normal(size=shape) if is_complex else 0)


def powers(random: Random, count: int, bits: int) -> np.ndarray:
    """They lie between 1 and 2^bits: anywhere, at the two ends, or all but one at one end."""
    one = np.arange(count) == random.integers(count)
    shares = [random.random(count), random.integers(2, size=count), one, ~one][random.integers(4)]
    return 2.0 ** np.round(bits * shares)


def finish(random: Random, points: np.ndarray, even: np.ndarray, rows: np.ndarray, columns: np.ndarray) -> System:
    matrix, is_complex = rows[:, None] * even * columns, np.iscomplexobj(even)
    draw = normal(random, len(points), is_complex)
    load = [matrix @ draw, matrix @ (draw / columns), rows * draw, draw, matrix[:, 0]][random.integers(5)]
    words = ["complex"] * is_complex + ["adjoint"] * random.integers(2) + ["once"] * (random.random() < 0.3)
    return System(points, matrix, load, 10.0 ** -random.choice([2, 4, 4, 6, 9]), words, rows, columns)


def small(random: Random, row_bits: int, column_bits: int, entry_bits: int = 0, digits: float = 0,
          is_complex: bool = False) -> System:
    count = random.integers(2, 9)
    even = normal(random, (count, count), is_complex)
    if digits:
        left, _, right = np.linalg.svd(even)
        even = left * 10 ** -np.linspace(0, digits, count) @ right
    even = even * powers(random, count**2, entry_bits).reshape(count, count)
    if random.random() < 0.3:  # Such rows only look even, and their largest entries cancel exactly.
        even = even / abs(even).max(axis=1, keepdims=True)
    return finish(random, np.arange(count)[:, None] * [1.0, 0, 0], even,
                  powers(random, count, row_bits), powers(random, count, column_bits))


def large(random: Random, row_bits: int, column_bits: int, is_complex: bool = False) -> System:
    """With leaves of 16, its far blocks have low ranks."""
    count = random.integers(70, 160 if is_complex else 320)
    points = random.random((count, 3)) * [1, random.integers(2), 0]
    apart = np.linalg.norm(points[:, None] - points, axis=2) / 10 ** random.uniform(-1.5, 0)
    even = [np.exp(-apart), np.exp(-apart**2), 1 / (1 + apart), np.maximum(1 - apart, 0) ** 2][random.integers(4)]
    even = even * (1 + (points[:, :1] - points[:, 0]) / 2) * (np.exp(1j * apart) if is_complex else 1)
    return finish(random, points, even + 10 ** random.uniform(-7, 0) * np.eye(count),
                  powers(random, count, row_bits), powers(random, count, column_bits))


def twins(random: Random) -> System:
    """Two rows nearly agree, and their largest entries cancel exactly. It counts as even."""
    count = random.integers(2, 4)
    even = random.normal(size=(count, count))
    even[1] = even[0] * (1 + 10 ** random.uniform(-10, -3) * random.normal(size=count))
    even[:, -1] = 1
    columns = np.r_[np.full(count - 1, 2.0 ** -random.integers(10, 19)), 1]
    return finish(random, np.arange(count)[:, None] * [1.0, 0, 0], even, np.ones(count), columns)


def wide(random: Random) -> int:
    return random.choice([30, 60, 200])


def barely(random: Random) -> int:
    """A system counts as uneven from 2^20."""
    return random.integers(14, 21) * (random.random() < 0.7)


FAMILIES: dict[str, Callable[[Random], System]] = {
    "lines": lambda r: small(r, wide(r), wide(r)),
    "entries": lambda r: small(r, 0, 0, 2 * wide(r)),
    "columns": lambda r: small(r, 0, wide(r), r.choice([0, 30])),
    "complex": lambda r: small(r, wide(r) * r.integers(2), wide(r), r.choice([0, 100]), is_complex=True),
    "barely": lambda r: small(r, barely(r), barely(r), r.choice([0, 0, 20]), r.uniform(0, 13), r.random() < 0.3),
    "twins": twins,
    "large": lambda r: large(r, wide(r), wide(r), r.random() < 0.3),
    "large columns": lambda r: large(r, 0, wide(r), r.random() < 0.3),
    "large barely": lambda r: large(r, barely(r), barely(r), r.random() < 0.3),
}


def draw(family: str, seed: int) -> System:
    return FAMILIES[family](np.random.default_rng([seed, *family.encode()]))
