"""What a client asks for, and what that must give, evaluated in sequence and without the runtime."""

import functools
import itertools
import random
from array import array
from dataclasses import dataclass
from typing import Iterable, NamedTuple

from jobs import MASK, fingerprint, mix

FAILED = -3  # in place of a value: the script's own error
FAILURE = "as the script asks"
MEBIBYTE = 1 << 17  # in words
MOST_MILLISECONDS = 45_000  # of a script's long tasks and naps, so that several can end in the time that all get


class Order(NamedTuple):
    """One line of a script. Value 0 exists from the start."""

    verb: str
    id: int
    salt: int = 0
    size: int = 0
    words: int = 2
    milliseconds: int = 0
    left: int = 0
    right: int = 0


@dataclass(frozen=True)
class Diet:
    """How often a script has some verbs, and how large they are."""

    long_steps: float = 0.05
    hoards: float = 0.3
    hoard_mebibytes: int = 12
    clocks: float = 0.3  # the share of scripts that read the clock
    meshes: float = 2
    lengths: tuple[int, ...] = (8, 25, 50, 90)


def blend(left: int, right: int) -> int:
    return mix(left, right) >> 1


def row(head: int, words: int) -> bytes:
    return array("Q", ((head + index * words * 0x9E3779B97F4A7C15) & MASK for index in range(words))).tobytes()


def draw_order(rng: random.Random, verb: str, number: int, live: list[int], diet: Diet) -> Order:
    # A few values are read by most tasks.
    left, right = (rng.choice([live[-1], rng.choice(live), live[len(live) // 3]]) for _ in range(2))
    words = rng.choices([2, 30, 2000, 40_000, 400_000], [4, 4, 4, 2, 0.3])[0]
    size, milliseconds = 0, rng.choice([0, 1, 5, 40, 300])
    if verb == "step" and rng.random() < diet.long_steps:
        milliseconds = rng.randint(3000, 9000)
    elif verb == "tree":
        size, words, milliseconds = rng.randint(3, 12), min(words, 2000), rng.choice([0, 0, 1, 1500])
    elif verb == "chain":
        size, words, milliseconds, right = rng.choice([10, 300, 300, 20_000]), 2, 0, 0
    elif verb in ("mesh", "groups", "saga"):
        size, words, milliseconds = rng.randint(4, 40), min(words, 20_000), rng.choice([0, 1, 1, 4])
        milliseconds += 4 * (verb == "groups")
    elif verb == "hoard":
        size, words, milliseconds = diet.hoard_mebibytes, MEBIBYTE, rng.choice([500, 4000, 9000])
    elif verb in ("emit", "receive"):
        words = min(words, 40_000)
    return Order(verb, number, rng.getrandbits(60), size, words, milliseconds, left, right)


def draw(rng: random.Random, language: str, diet: Diet) -> list[Order]:
    """The language `job` is C++ with a root task. Every clock and message is asked for, some of them late."""
    verbs = {"step": 20, "tree": 3, "chain": 0.7, "clock": 2 * (rng.random() < diet.clocks), "fail": 0.3}
    if language in ("cpp", "job"):
        verbs |= {"mesh": diet.meshes, "saga": 1, "hoard": diet.hoards, "receive": 1, "emit": 2.5,
                  "groups": rng.choice([0, 0, 2]) if language == "job" else 0.2}
    orders: list[Order] = []
    live, owed, eagerness = [0], [], rng.choice([0.05, 0.3, 0.7])
    unsteady: set[int] = set()  # values that a file cannot hold
    for number in range(1, rng.choice(diet.lengths)):
        order = draw_order(rng, rng.choices(list(verbs), list(verbs.values()))[0], number, live, diet)
        longest = MOST_MILLISECONDS if sum(each.milliseconds for each in orders) < MOST_MILLISECONDS else 100
        order = order._replace(milliseconds=min(order.milliseconds, longest))
        if order.verb in ("clock", "fail") or unsteady & {order.left, order.right}:
            unsteady.add(number)
            order = order._replace(verb="step") if order.verb == "emit" else order
        if order.verb in ("clock", "receive", "fail"):
            order = order._replace(left=0, right=0)
        orders.append(order)
        owed += [number] * (order.verb in ("clock", "receive", "fail"))
        if order.verb == "fail":  # only one task reads it
            orders += [Order("step", 4000, order.salt + 1, left=number, right=live[-1]), Order("get", 4000)]
            continue
        live.append(number)
        if rng.random() < eagerness:
            orders.append(Order("get", rng.choice([number, rng.choice(live)])))
        if len(live) > 6 and (dropped := rng.choice(live[1:-1])) not in owed:
            live.remove(dropped)
            orders.append(Order("drop", dropped))
        if language != "job" and rng.random() < 0.15:
            orders.append(Order("nap", 0, milliseconds=min(rng.choice([20, 100, 300, 600, 4500]), longest)))
    return orders + [Order("get", number) for number in sorted({*owed, *live})]


def text_of(orders: list[Order]) -> str:
    return "".join(" ".join(map(str, order)) + "\n" for order in orders)


def step(salt: int, left: int, right: int) -> int:
    return blend(blend(salt, left), right)


def gather(salt: int, heads: Iterable[int]) -> int:
    return functools.reduce(blend, heads, salt)


def tree(salt: int, size: int, left: int, right: int) -> int:
    if size >= 2:
        left, right = tree(blend(salt, 1), size - 1, left, right), tree(blend(salt, 2), size - 2, right, left)
    return step(blend(salt, 0), left, right)


def mesh(salt: int, rounds: int, table: int, first: int) -> int:
    width = 2 + salt % 39
    cells = [first] * width
    for round_ in range(rounds):
        old = cells[:]
        for index in range(width):
            own = blend(salt, round_ * width + index)
            other = own % width if round_ % 5 == 4 else (index + 1) % width
            cells[index] = step(own, old[index], table if own % 7 == 0 else old[other])
    return gather(salt, cells)


def hoard(salt: int, count: int, left: int, right: int) -> int:
    blocks = [step(blend(salt, 3 * index), left, right) for index in range(count)]
    every = gather(salt, (step(blend(salt, 3 * index + 1), block, block) for index, block in enumerate(blocks)))
    gate = step(salt, every, every)
    return gather(salt, (step(blend(salt, 3 * index + 2), block, gate) for index, block in enumerate(blocks)))


def value_of(order: Order, left: int, right: int) -> int:
    salt, turns = order.salt, range(order.size)
    match order.verb:
        case "tree":
            return tree(salt, order.size, left, right)
        case "mesh":
            return mesh(salt, order.size, left, right)
        case "groups":
            return gather(salt, (mesh(blend(salt, k), order.size, left, right) for k in range(2 + salt % 4)))
        case "hoard":
            return hoard(salt, order.size, left, right)
        case "chain":
            return functools.reduce(lambda state, _: step(salt, state, right), turns, left)
        case "saga":
            return functools.reduce(
                lambda state, k: step(blend(salt, 2 * k), step(blend(salt, 2 * k + 1), state, state), right),
                turns, left)
    return step(salt, left, right)


def evaluate(orders: list[Order], given: dict[int, int]) -> dict[int, int]:
    """`given` has the clock readings and messages that are known. What depends on another is left out."""
    values = {0: 0}
    for order in orders:
        if order.verb in ("clock", "receive"):
            values |= {order.id: given[order.id]} if order.id in given else {}
        elif order.verb == "fail" or FAILED in (values.get(order.left), values.get(order.right)):
            values[order.id] = FAILED
        elif order.verb not in ("get", "drop", "nap") and {order.left, order.right} <= values.keys():
            values[order.id] = value_of(order, values[order.left], values[order.right])
    return values


def emitted_files(orders: list[Order], values: dict[int, int]) -> dict[str, str | None]:
    """Their fingerprints, where those are known."""
    return {f"e{order.salt}": fingerprint(row(values[order.id], order.words)) if order.id in values else None
            for order in orders if order.verb == "emit"}


@functools.cache
def collatz_sums() -> list[int]:
    steps = [0, 0]
    for start in range(2, 230_000):
        number, count = start, 0
        while number >= start:
            number, count = 3 * number + 1 if number % 2 else number // 2, count + 1
        steps.append(count + steps[number])
    return [0, *itertools.accumulate(steps)]


def mpi_output(ranks: int, turns: int) -> str:
    """What examples/mpi_driver.cpp prints."""
    sums, owns, lines = collatz_sums(), [1 + 100_000 * rank for rank in range(ranks)], []
    for turn in range(1, turns + 1):
        owns = [sums[own + turn + 1000] - sums[own + turn] for own in owns]
        lines.append(f"turn {turn:4} of {ranks} ranks takes {sum(owns)} steps\n")
    return "".join(lines)
