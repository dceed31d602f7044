"""The documents' programs must compile. Misuse must not, and the compiler must say why."""

import os
import re
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
BORROWED = "a pointer or view cannot be a value"
NARROW = "each of its parameters must hold a total"
PREAMBLE = """
#include <deque>
#include <unordered_map>
#include <troth/troth.hpp>
struct Fine { std::vector<int> numbers; };
struct Hidden { int size; std::vector<double*> rows; };
struct Derived : Fine { int more; };
struct Point { double coordinates[3]; };
struct Counter { int count; void add(int); };
struct Refers { const Fine& fine; };
struct Own : std::suspend_always {
  struct promise_type {
    Own get_return_object();
    std::suspend_never initial_suspend();
    std::suspend_never final_suspend() noexcept;
    void return_void();
    void unhandled_exception();
  };
};
struct Shape { virtual int sides() const; };
struct Square : Shape {};
template <> struct troth::value_traits<Shape> { static int save(const Shape&); static Shape load(int); };
struct Unsaved { int number; };
template <> struct troth::value_traits<Unsaved> { int save(const Unsaved&); static Unsaved load(int); };
enum class Named {};
template <> struct troth::value_traits<Named> { static std::string save(Named); static Named load(std::string); };
template <class Self> struct Mixin {};
struct Mixed : Mixin<Mixed> {};
long scaled(long, const Shape&);
float to_float(long, long);
long add_ints(int, int);
long add_one_int(long, const int&);
int larger(int, int);
struct Sum { double total, error; Sum(double); operator double() const; };
Sum add_to(Sum, double);
__int128 add_wide(__int128, long);
troth::task<int> echo(int n) { co_return n; }
template <class T> void take(T) {}
template <class T> T give() { return {}; }
"""
MISUSES = {
    "troth::let_linger<echo>();": "cannot be a coroutine",
    "struct Gap { char a; long b; }; troth::let_linger<take<troth::buffer<Gap>>>();": "can have no padding",
    "troth::spawn<take<const char*>>(nullptr);": BORROWED,
    "troth::spawn<give<int*>>();": BORROWED,
    "troth::spawn<take<std::string_view>>(std::string_view());": BORROWED,
    "(void)troth::ready(std::span<int>());": BORROWED,
    "troth::spawn<take<Hidden>>(Hidden());": BORROWED,
    "troth::spawn<give<std::deque<int>>>();": "this type cannot be a value",
    "troth::spawn<give<std::unordered_map<int, int>>>();": "use std::map",
    "troth::spawn<give<Derived>>();": "cannot have a base class",
    "troth::spawn<give<Point>>();": "cannot have a C array",
    "Fine fine; troth::spawn<take<Refers>>(Refers{fine});": "cannot hold a reference",
    "troth::spawn<take<const Shape&>>(Square());": "cannot stand for its base class",
    "troth::spawn<take<const Mixin<Mixed>&>>(Mixed());": "cannot stand for its base class",
    "troth::parallel_for<scaled>({0, 1}, Square());": "cannot stand for its base class",
    "troth::parallel_reduce<[](long n) { return n; }, to_float>({0, 1});": "must fit one type",
    "Square square; troth::spawn<take<const Shape&>>(std::cref(square));": "cannot stand for its base class",
    "Mixed mixed; troth::spawn<take<const Mixin<Mixed>&>>(std::cref(mixed));": "cannot stand for its base class",
    "Mixed m; Mixin<Mixed>& base = m; troth::spawn<take<Mixin<Mixed>>>(base);": "cannot stand for its base class",
    "troth::parallel_reduce<[](int n) { return n; }, add_ints>({0, 1});": NARROW,
    "troth::parallel_reduce<[](int n) { return n; }, add_one_int>({0, 1});": NARROW,
    "troth::parallel_reduce<[](long n) { return n; }, larger>({0, 1});": NARROW,
    "troth::parallel_reduce<[](long n) { return n; }, std::plus<int>{}>({0, 1});": NARROW,
    "troth::parallel_reduce<[](long n) { return n; }, [](auto a, bool b) { return a + b; }>({0, 1});": NARROW,
    "troth::parallel_reduce<[](long n) { return Sum(n); }, add_to>({0, 1});": NARROW,
    "troth::parallel_reduce<[](long n) { return __int128{n}; }, add_wide>({0, 1});": NARROW,
    "troth::spawn<take<int>>();": "one argument for each parameter",
    "troth::spawn<take<long>>(troth::ready(1));": "does not fit its parameter",
    "troth::spawn<take<long>>({.priority = 1}, Fine());": "does not fit its parameter",
    "int n = 0; troth::spawn<take<int&>>(n);": "cannot be a T&",
    "troth::spawn<[](auto n) { return n; }>(1);": "name them in the lambda in place of auto",
    "troth::spawn<&Counter::add>(Counter(), 1);": "only a const member function",
    "troth::spawn_split<give<int>>();": "returns a std::tuple or a std::pair",
    "troth::ready(1).get();": "cannot block on a future",
    "troth::promise<int>().set_value(troth::ready(1));": "set_value takes a value",
    "[]() -> troth::future<int> { co_return 1; }();": "must return troth::task<T>",
    "(void)[]() -> troth::task<int> { co_return troth::ready(1); }();": "troth::task<troth::future<T>>",
    "(void)[]() -> troth::task<> { co_await std::suspend_always(); }();": "can await only a troth::future",
    "(void)[]() -> troth::task<> { Own own; co_await own; }();": "can await only a troth::future",
    "(void)[]() -> Own { co_await troth::ready(1); }();": "returns troth::task<T> can await a future",
    "(void)[]() -> Own { co_await echo(1); }();": "returns troth::task<T> can await a task",
    "troth::run<give<int>>(0, nullptr);": "the root task must take",
    "troth::spawn<give<Unsaved>>();": "a public static save",
    "troth::buffer<Named> names(3);": "a buffer holds plain data",
    "troth::buffer<int*> rows(3);": "a buffer holds plain data",
    "troth::spawn<give<std::vector<troth::promise<int>>>>();": "a value cannot hold a promise",
    "troth::promise<int> p; troth::spawn<take<troth::promise<int>>>(p);": "with std::move",
}


def errors_in(source: str, compiler: str = os.environ.get("CXX", "clang++-16")) -> list[str]:
    includes = [f"-I{ROOT}/include", *os.environ.get("CXXFLAGS", "").split()]
    command = [compiler, "-std=c++20", "-fsyntax-only", *includes, "-xc++", "-"]
    environment = {**os.environ, "LC_ALL": "C"}
    ended = subprocess.run(command, input=source, capture_output=True, text=True, env=environment)
    return [line for line in ended.stderr.splitlines() if "error:" in line]


def errors_of(statement: str) -> list[str]:
    return errors_in(f"{PREAMBLE} void use() {{ {statement} }}")


class Compiler(unittest.TestCase):
    def test_the_documents_examples_compile(self) -> None:
        """An example that includes the header claims to be a whole file. The others are fragments."""
        examples = [
            (page.name, block)
            for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("apps/*/README.md")]
            for block in re.findall(r"^```cpp\n(.*?)^```", page.read_text(), re.DOTALL | re.MULTILINE)
            if "#include <troth/troth.hpp>" in block and page.name != "tutorial.md"  # tests/programs/docs runs that one
        ]
        self.assertTrue(examples)
        for page, example in examples:
            with self.subTest(page):
                self.assertEqual(errors_in(example), [])

    def test_gcc_compiles_plain_tasks_and_is_refused_coroutines(self) -> None:
        self.assertEqual(errors_in((ROOT / "examples/fib.cpp").read_text(), "g++"), [])
        for coroutine in ("troth::task<> f() { co_return; }", "troth::task<int> f() { co_return 1; }"):
            errors = errors_in(f"#include <troth/troth.hpp>\n{coroutine}", "g++")
            self.assertRegex(errors[0], r"troth: this compiler, GCC \d+\.\d.* Clang 16")

    def test_proper_use_compiles(self) -> None:
        self.assertEqual(errors_of("troth::spawn<take<Fine>>(troth::spawn<give<Fine>>());"), [])
        weighted = "[](Fine left, Fine, double = 1) { return left; }"
        self.assertEqual(errors_of(f"troth::parallel_reduce<[](long) {{ return Fine(); }}, {weighted}>({{0, 1}});"), [])

    def test_the_first_error_says_what_is_wrong(self) -> None:
        with ThreadPoolExecutor(2) as pool:
            for (statement, reason), errors in zip(MISUSES.items(), pool.map(errors_of, MISUSES)):
                with self.subTest(statement):
                    self.assertTrue(errors)
                    self.assertIn(reason, errors[0])


if __name__ == "__main__":
    unittest.main()
