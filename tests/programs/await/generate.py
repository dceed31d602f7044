#!/usr/bin/env python3
"""Writes a program of random coroutines, one a line, each with what sequential evaluation says that it gives."""

import argparse
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

MODULUS = 1009  # as in cases.hpp
NAMED = {"a": 100, "b": 1, "c": 37}


@dataclass(frozen=True)
class Code:
    """An expression's text and value, and the sum of the marks that it leaves by being evaluated."""

    text: str
    value: int
    marks: int = 0


def combine(*parts: int) -> int:
    total = 0
    for part in parts:
        total = (31 * total + part) % MODULUS
    return total


def remainder(value: int) -> int:
    return value % MODULUS


# Each has a value of type long, and evaluates each of its operands once.
EAGER: list[tuple[str, Callable[..., int]]] = [
    # Ways to await
    ("(co_await spawn<same<long>>(@))", lambda x: x),
    ("(co_await ready<long>(@))", lambda x: x),
    ("(co_await spawn<awaiting>(ready<long>(@)))", lambda x: x),
    ("(co_await spawn<combine2>(@, @))", combine),
    ("(co_await spawn<combine2>(spawn<same<long>>(@), b))", lambda x: combine(x, 1)),
    ("(co_await spawn<same<long>>({.priority = @}, @))", lambda _, x: x),
    ("(co_await all[@ % 3])", lambda x: list(NAMED.values())[x % 3]),
    ("(co_await (co_await ready(Held{c, @})).link)", lambda _: 37),
    ("(co_await awaiting(ready<long>(@)))", lambda x: x),
    ("(co_await helper(Box{kept, @}, @))", lambda x, y: combine(combine(9, x), y)),
    # Operators and calls
    ("((@ + @) % modulus)", lambda x, y: remainder(x + y)),
    ("(@ * @ % modulus)", lambda x, y: remainder(x * y)),
    ("((modulus + @ - @) % modulus)", lambda x, y: remainder(x - y)),
    ("((@ ^ @) % modulus)", lambda x, y: remainder(x ^ y)),
    ("long(@ < @)", lambda x, y: int(x < y)),
    ("combine2(@, @)", combine),
    ("combine3(@, @, @)", combine),
    ("long(std::max<long>(@, @))", max),
    ("[](long x, const long& y) { return combine2(x, y); }(@, @)", combine),
    ("[x = @] { return x; }()", lambda x: x),
    # Other types
    ("long(co_await half * double(2 * @))", lambda x: x),
    ("long(co_await ready(double(@)) + co_await half)", lambda x: x),
    ("(long((co_await word + std::to_string(@)).size()) - 40)", lambda x: len(str(x))),
    ("number_in(co_await spawn<padded>(@))", lambda x: x),
    ("number_in(co_await spawn<same<std::string>>(padded(@)))", lambda x: x),
    ("long((co_await spawn<two>(@, @)).at(1))", lambda _, y: y),
    ("long(co_await ready(@ % 2 == 0))", lambda x: int(x % 2 == 0)),
    ("long(*co_await ready(std::optional<long>(@)))", lambda x: x),
    # Braces and temporaries
    ("digest(std::pair<long, long>{@, @})", combine),
    ("digest(Row{two(@, 5), @})", lambda x, y: combine(x, 5, y)),
    ("digest(Row{list, @})", lambda x: combine(3, 4, x)),
    ("digest(co_await spawn<same<Row>>(Row{two(@, 5), @}))", lambda x, y: combine(x, 5, y)),
    ("digest(co_await ready(Row{.list = list, .last = @}))", lambda x: combine(3, 4, x)),
    ("(co_await total(Held{a, @}))", lambda x: combine(100, x)),
    ("(co_await total({spawn<same<long>>(@), @}))", combine),
    ("digest(Tracked(log, @))", lambda x: x),
    ("digest(Tracked(log, @), @)", combine),
    ("digest_copy(Tracked(log, @), @)", combine),
    ("digest(Box{Tracked(log, @), @})", combine),
    ("digest(Box{kept, @})", lambda x: combine(9, x)),
    ("digest(Crate{{Tracked(log, @), 2}, {kept, @}})", lambda x, y: combine(combine(x, 2), combine(9, y))),
    ("digest(Box{Tracked(log, @), 2}, @)", lambda x, y: combine(combine(x, 2), y)),
    ("(co_await Tracked(log, @).later())", lambda x: x),
    ("[kept](long x) { return digest(kept, x); }(@)", lambda x: combine(9, x)),
    ("digest(std::unique_ptr<Box>(new Box{kept, @})->tracked)", lambda _: 9),
    # The language fixes the order of these. $ is a variable of their own.
    ("($ = @, co_await spawn<same<long>>($))", lambda x: x),
    ("($ = @, combine2($, @))", combine),
    ("digest(Plain{$ = @, co_await spawn<same<long>>($)})", lambda x: combine(x, x)),
    ("digest(std::pair<long, long>{long($ = @), co_await spawn<same<long>>($)})", lambda x: combine(x, x)),
    ("digest(Plain{$ + 0, $ = @})", lambda x: combine(0, x)),
    ("Chain{}.add($ = @).add(co_await spawn<same<long>>($)).value", lambda x: combine(x, x)),
    ("(Chain{} << long($ = @) << co_await spawn<same<long>>($)).value", lambda x: combine(x, x)),
]

# Each chooses one of two operands by a third.
CHOICES = [
    "(@ % 2 ? @ : @)",
    "(co_await (@ % 2 ? ready<long>(@) : spawn<same<long>>(@)))",
    "digest(@ % 2 ? Tracked(log, @) : Tracked(log, @))",
    "long((@ % 2 ? Box{kept, @} : Box{Tracked(log, 9), @}).number)",
    "number_in(@ % 2 ? padded(@) : co_await spawn<padded>(@))",
]

# Each leaves its answer in `out`, and evaluates each of its operands once.
STATEMENTS: list[tuple[str, Callable[..., int]]] = [
    ("out = @;", lambda x: x),
    ("co_return @;", lambda x: x),
    ("const long x = @, y = @; out = combine2(x, y);", combine),
    ("out = @; out += @;", lambda x, y: x + y),
    ("const Box& box = Box{Tracked(log, @), @}; co_await b; out = digest(box);", combine),
    ("const Box box{kept, @}; co_await b; out = digest(box);", lambda x: combine(9, x)),
    ("const long both[] = {@, @}; out = combine2(both[0], both[1]);", combine),
    ("const auto [x, y] = co_await ready(Plain{@, @}); out = combine2(x, y);", combine),
    ("std::vector<Held> held; held.push_back({a, @}); out = held[0].number;", lambda x: x),
    ("promise<Row> p; auto f = p.get_future(); p.set_value(Row{list, @}); out = digest(co_await f);",
     lambda x: combine(3, 4, x)),
    ("for (const long x : co_await spawn<two>(@, @)) out = combine2(out, x);", combine),
    ("if (@ % 2) out = 1; else out = 2;", lambda x: 2 - x % 2),
    ("if (const long x = @; x % 2 && co_await b) out = x;", lambda x: x * (x % 2)),
    ("switch (@ % 3) { case 0: out = co_await a; break; case 1: out = co_await b; break; default: out = 5; }",
     lambda x: (100, 1, 5)[x % 3]),
    ("const long n = @ % 4; while (out < n && co_await b) ++out;", lambda x: x % 4),
    ("const long n = @ % 4; for (long i = co_await b; i <= co_await ready(n); i += co_await b) out += i;",
     lambda x: sum(range(x % 4 + 1))),
    ("const long n = @ % 4; do ++out; while (digest(Tracked(log, out)) < co_await ready(n));",
     lambda x: max(1, x % 4)),
    ("out = @; try { out = digest(Box{kept, 1}, co_await spawn<fail>()); } catch (const error&) { ++out; }",
     lambda x: x + 1),
]


def fill(form: str, operands: list[Code]) -> str:
    for operand in operands:
        form = form.replace("@", operand.text, 1)
    return form


class Coroutine:
    def __init__(self, chance: random.Random, unsequenced: bool):
        self.chance = chance
        self.unsequenced = unsequenced
        self.variables: list[str] = []

    def leaf(self) -> Code:
        number = self.chance.randrange(MODULUS)
        name = self.chance.choice(list(NAMED))
        awaited = Code(f"(co_await {name})", NAMED[name])
        marked = Code(f"(co_await ready(log.mark({number})))", number, number + 1)
        return self.chance.choice(
            [awaited, awaited, marked, Code(f"{number}L", number), Code(f"log.mark({number})", number, number + 1)]
        )

    def apply(self, forms: list[tuple[str, Callable[..., int]]], depth: int) -> Code:
        allowed = [each for each in forms if not (self.unsequenced and ("$" in each[0] or "&&" in each[0]))]
        form, meaning = self.chance.choice(allowed)
        if "$" in form:
            self.variables.append(f"v{len(self.variables)}")
            form = form.replace("$", self.variables[-1])
        operands = [self.expression(depth) for _ in range(form.count("@"))]
        value = meaning(*(each.value for each in operands))
        return Code(fill(form, operands), value, sum(each.marks for each in operands))

    def expression(self, depth: int) -> Code:
        if depth == 0:
            return self.leaf()
        kind = self.chance.random()
        if kind < 0.8 or self.unsequenced:
            return self.apply(EAGER, self.chance.randrange(depth))
        test, first, second = (self.expression(self.chance.randrange(depth)) for _ in range(3))
        if kind < 0.9:
            taken = first if test.value % 2 else second
            return Code(fill(self.chance.choice(CHOICES), [test, first, second]), taken.value, test.marks + taken.marks)
        operator, deciding = self.chance.choice([("&&", 0), ("||", 1)])
        text = fill(f"long(@ % 2 {operator} @ % 2)", [test, first])
        if test.value % 2 == deciding:
            return Code(text, deciding, test.marks)
        return Code(text, first.value % 2, test.marks + first.marks)

    def line(self, index: int) -> str:
        body = self.apply(STATEMENTS, self.chance.randint(1, 3))
        variables = "".join(f"long {name} = 0; " for name in self.variables)
        return f"CASE({index}, {body.value}, {body.marks}) {{ BEGIN {variables}{body.text} END }}\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--unsequenced", action="store_true", help="no operand may decide whether or when another runs")
    options = parser.parse_args()
    chance = random.Random(options.seed)
    lines = [Coroutine(chance, options.unsequenced).line(index) for index in range(options.count)]
    options.file.write_text("".join(['#include "cases.hpp"\n', *lines]))


if __name__ == "__main__":
    main()
