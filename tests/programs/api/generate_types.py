"""Generates types at random. Usage: generate_types.py SEED COUNT OUTPUT.

Each type comes with code that fills it and code that hashes it, member by member and with none of Troth's
reflection. A sound type must hash alike after a trip. One with a flaw at any depth must not compile.
"""

import random
import sys
from pathlib import Path

NUMBERS = ["bool", "char", "short", "unsigned", "long", "float", "double", "long double"]
# Members that cannot travel, and what they need declared. Each has a default, so that braces may leave it out.
FLAWED_MEMBERS = [
    "int* flaw = nullptr;",
    "void (*flaw)() = nullptr;",
    "int Base::*flaw = nullptr;",
    "std::ostream& flaw = std::cerr;",
    "const long& flaw = global;",
    "std::string_view flaw;",
    "std::span<long> flaw;",
    "std::any flaw;",
    "std::function<void()> flaw;",
    "std::shared_ptr<int> flaw;",
    "union { long number; int* flaw; };",
    "Either flaw;",
    "Private flaw;",
    "Derived<Base> flaw;",
    "Derived<std::map<int, int>> flaw;",
    "Derived<std::vector<int>> flaw;",
    "Derived<std::array<int, 2>> flaw;",
    "Derived<std::pair<int, int>> flaw;",
    "std::set<int, Ordered> flaw;",
    "Bound flaw;",
    "int* flaw[2];",
    "troth::buffer<Linked> flaw;",
    "troth::buffer<std::array<Linked, 2>> flaw;",
    "troth::buffer<std::optional<int*>> flaw;",
    "troth::buffer<Table> flaw;",
    "troth::buffer<Derived<Linked>> flaw;",
    "troth::buffer<Private> flaw;",
    "troth::buffer<Either> flaw;",
    "troth::buffer<std::string_view> flaw;",
    "alignas(128) char flaw;",
]
FLAW_DECLARATIONS = """
#include <any>
#include <functional>
#include <iostream>
#include <memory>
inline long global = 0;
struct Base { int inherited; };
template <class From> struct Derived : From { long own = 1; };
union Either { long number; int* pointer; };
class Private { [[maybe_unused]] int* hidden_ = nullptr; };
struct Ordered { bool falling; bool operator()(int, int) const; };
struct Linked { long weight; const Linked* parent; };
struct Table { double numbers[200]; const char* names[3]; };
struct Bound { int shown, hidden; template <std::size_t> int get() const { return shown; } };
template <> struct std::tuple_size<Bound> : std::integral_constant<std::size_t, 1> {};
template <> struct std::tuple_element<0, Bound> { using type = int; };
"""
PREAMBLE = """
#include <troth/troth.hpp>
using Word = std::uint64_t;
inline Word roll(Word& dice) { return (dice = dice * 6364136223846793005 + 1442695040888963407) >> 40; }
inline void mix(Word& hash, Word word) { hash = (hash ^ word) * 0x100000001b3 + 1; }
"""


class Types:
    """Type n is Tn, with `Tn make_n(Word& dice)` and `void hash_n(Word& hash, const Tn& value)`."""

    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.source = ""
        self.count = 0

    def add(self, declaration: str, make: str, digest: str) -> int:
        """`@` stands for the new type's name."""
        n = self.count = self.count + 1
        self.source += (
            f"{declaration}\ninline @ make_{n}([[maybe_unused]] Word& dice) {{ {make} }}\n"
            f"inline void hash_{n}(Word& hash, const @& value) {{\n"
            f"  mix(hash, reinterpret_cast<std::uintptr_t>(&value) % alignof(@)); {digest}\n}}\n"
        ).replace("@", f"T{n}")
        return n

    def number(self) -> int:
        kind = self.dice.choice(NUMBERS)
        return self.add(f"using @ = {kind};", "return @(roll(dice) % 100);", "mix(hash, Word(value));")

    def struct(self, parts: list[int], extra: str = "") -> int:
        """`extra` is a member that the generated code leaves alone."""
        members, values, digests = [], [], []
        for i, part in enumerate(parts):
            prefix = self.dice.choice(["", "", "", "mutable ", "[[no_unique_address]] ", "alignas(64) "])
            members.append(f"{prefix}T{part} m{i}{self.dice.choice(['', '{}'])};")
            values.append(f".m{i} = make_{part}(dice)")
            digests.append(f"hash_{part}(hash, value.m{i});")
        if self.dice.random() < 0.2:
            members.append("unsigned bits : 5;")
            values.append(".bits = unsigned(roll(dice) & 31)")
            digests.append("mix(hash, value.bits);")
        members.insert(self.dice.randint(0, len(members)), extra)
        return self.add(f"struct @ {{ {' '.join(members)} }};", f"return {{{', '.join(values)}}};", " ".join(digests))

    def plain(self, depth: int) -> int:
        if depth == 0:
            return self.number()
        return self.struct([self.plain(self.dice.randrange(depth)) for _ in range(self.dice.randint(1, 3))])

    def leaf(self) -> int:
        kind = self.dice.choice(["number", "string", "buffer", "array buffer", "bytes"])
        if kind == "string":
            make = "return std::string(roll(dice) % 40, char(roll(dice)));"
            return self.add("using @ = std::string;", make, "for (char each : value) mix(hash, Word(each));")
        if kind == "number":
            return self.number()
        n = self.plain(2)
        if kind != "buffer":
            hook = "template <> struct troth::value_traits<@> : troth::as_bytes {};" if kind == "bytes" else ""
            n = self.add(
                f"struct @ {{ char tag; T{n} items[3]; }}; {hook}",
                f"return {{'t', {{make_{n}(dice), make_{n}(dice), make_{n}(dice)}}}};",
                f"for (const auto& each : value.items) hash_{n}(hash, each);",
            )
        if kind == "bytes":
            return n
        return self.add(
            f"using @ = troth::buffer<T{n}>;",
            "@ made(roll(dice) % 4);"
            f"for (auto& each : std::span(made.mutable_data(), made.size())) each = make_{n}(dice); return made;",
            f"for (const auto& each : value) hash_{n}(hash, each);",
        )

    def around(self, n: int, depth: int) -> int:
        """A type that holds type n, and perhaps others of this depth."""
        each = f"for (const auto& each : value) hash_{n}(hash, each);"
        kind = self.dice.choice(["struct", "struct", "vector", "array", "map", "optional", "variant", "tuple", "hook"])
        if kind == "struct":
            parts = [n] + [self.sound(depth) for _ in range(self.dice.randrange(3))]
            self.dice.shuffle(parts)
            return self.struct(parts)
        forms = {
            "vector": (
                f"using @ = std::vector<T{n}>;",
                f"@ made; while (roll(dice) % 3 != 0) made.push_back(make_{n}(dice)); return made;",
                each,
            ),
            "array": (f"using @ = std::array<T{n}, 2>;", f"return {{make_{n}(dice), make_{n}(dice)}};", each),
            "map": (
                f"using @ = std::map<Word, T{n}>;",
                f"@ made; for (Word key : {{roll(dice), roll(dice)}}) made.emplace(key, make_{n}(dice)); return made;",
                f"for (const auto& [key, each] : value) mix(hash, key), hash_{n}(hash, each);",
            ),
            "optional": (
                f"using @ = std::optional<T{n}>;",
                f"return roll(dice) % 4 != 0 ? @(std::in_place, make_{n}(dice)) : @();",
                f"if (value) hash_{n}(hash, *value);",
            ),
            "variant": (
                f"using @ = std::variant<std::monostate, T{n}>;",
                f"return roll(dice) % 4 != 0 ? @(std::in_place_index<1>, make_{n}(dice)) : @();",
                f"if (value.index() == 1) hash_{n}(hash, std::get<1>(value));",
            ),
            "tuple": (
                f"using @ = std::tuple<char, T{n}>;",
                f"return {{'c', make_{n}(dice)}};",
                f"hash_{n}(hash, std::get<1>(value));",
            ),
            "hook": (
                f"class @ : public std::vector<short> {{ T{n} part_; public: @() : part_() {{}} "
                f"@(std::span<const short> all, T{n} part) : vector(all.begin(), all.end()), "
                "part_(std::move(part)) {}"
                f"const T{n}& part() const {{ return part_; }} }};"
                "template <> struct troth::value_traits<@> {"
                f"static std::tuple<std::span<const short>, const T{n}&> save(const @& it)"
                "{ return {it, it.part()}; }"
                f"static @ load(std::span<const short> all, T{n} part) {{ return {{all, std::move(part)}}; }} }};",
                f"return {{std::vector(roll(dice) % 3, short(roll(dice))), make_{n}(dice)}};",
                f"for (short each : value) mix(hash, Word(each)); hash_{n}(hash, value.part());",
            ),
        }
        return self.add(*forms[kind])

    def sound(self, depth: int) -> int:
        return self.leaf() if depth == 0 else self.around(self.sound(depth - 1), self.dice.randrange(depth))


def flawed_program(seed: int, member: str) -> str:
    types = Types(seed)
    n = types.struct([types.sound(1) for _ in range(types.dice.randrange(3))], member)
    for _ in range(types.dice.randrange(3)):
        n = types.around(n, 0)
    uses = f"T{n} give(); void use() {{ troth::spawn<give>(); }}"
    return PREAMBLE + FLAW_DECLARATIONS + types.source + uses


def sound_cases(seed: int, count: int) -> str:
    types = Types(seed)
    tops = [types.sound(1 + i % 4) for i in range(count)]
    trips = "".join(f"  co_await trips_of<make_{n}, hash_{n}>({n});\n" for n in tops)
    return f'#include "trips.hpp"\n{PREAMBLE}{types.source}CASE(generated_types_arrive_whole) {{\n{trips}}}\n'


if __name__ == "__main__":
    Path(sys.argv[3]).write_text(sound_cases(int(sys.argv[1]), int(sys.argv[2])))
