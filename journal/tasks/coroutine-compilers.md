# Coroutines only with Clang

Under GCC 12.2 the textbook coroutine `fib(20)` gave 0, and a struct temporary beside a `co_await` was destroyed twice, so that later reads
met reused slots. The first was Troth's fault: `await_resume` decoded the coroutine's latest value, and GCC suspends on every operand of an
expression before it resumes any. The second was the compiler's.

## Why 10^10 tested waits missed both

The race tests count waits, but all of them go through a handful of source lines. Each line has one `co_await`, on a named future, in a statement of its own.
Both faults depend only on the shape of the expression, which the compiler fixes once, so running a line again tells nothing new. The tests varied the schedule
and never the program. Worse, we knew of the second fault, and had learned to write around it. The tests were written in that same careful dialect, and
the guard refused only the one form that we had met.

So `tests/await/generate.py` now varies the program. It nests 77 forms at random, works out each answer in Python, and also checks which operands
were evaluated and that each temporary died once.

## The survey

`experiments/coroutine-compilers/survey.py` tries each form by itself, with its operands awaited or not, against a stand-in for the API that has no runtime behind it.
The GCCs other than 12.2 are conda-forge's.

| Compiler | Wrong, of 254 | Of those, an object destroyed twice or used when dead |
|---|---|---|
| GCC 11.4, 12.2, 12.3, 12.4 | 71 | 41 |
| GCC 13.1, 13.4, 14.4, 15.3, 16.2 | 26 | 0 |
| Clang 14, 16, 23 | 0 | 0 |

We expected GCC 12.3 to be sound, and the old guard said so. It is no better than 12.2. We then expected a current GCC to be, and it is not. Every one evaluates a `co_await` that
`?:`, `&&` or `||` should skip, once that operator is inside a larger expression, and runs an aggregate's awaiting initialiser before the earlier ones.
`untaken.cpp`, beside the survey, shows ordinary cases:

```cpp
while (more && co_await next()) ...       // calls next() when `more` is false
sum += more ? co_await next() : 0;        // likewise
```

In a Troth program that spawns a task which should not exist, indexes past the end, or waits for a promise that nobody sets.

## Options

| Option | Verdict |
|---|---|
| Refuse the forms that go wrong, as 0.2.0 did for one | A library sees the awaited value, never the expression around it. |
| Refuse GCC before 13, and document the rest | The forms that remain are ordinary ones, and they fail silently. |
| **Refuse coroutines under every GCC** | Chosen. It breaks programs that were right by luck, but the error says what to do, and Clang is a package on Debian and on conda-forge. |

Plain tasks have no coroutine in them, so they still compile with GCC 12.2, as do the library and the command. The catalog's Asio coroutines have one await a statement.
Clang before 16 is refused too. It passes the survey, but has a published use after free in `?:` around `co_await` ([LLVM 59181](https://github.com/llvm/llvm-project/issues/59181)), and we test nothing older.

CI still runs the generator under GCC 16 with the refusal lifted. The forms with no sequencing must agree, which keeps the runtime right under GCC's order of steps.
The full set must still fail, so that we learn when a GCC is mended.

## Thread-local variables under Clang 16

The generator runs on one thread, so it cannot see this. Clang 16 hoists the address of a `thread_local` variable out of a loop that awaits, and a coroutine that has
moved then uses another worker's variable. `tests/await/moving.cpp` showed it at -O2. Clang 23 passes. Turning off LICM's promotion did not help.

Keeping every coroutine on the worker that began it would cure that, but each would then wait behind one worker's tasks. A hoisted address has to be saved in the frame,
so the runtime looks for one at each suspension, and binds only the coroutines that have one.

We suspected the same of `errno`, whose address glibc declares constant, and built a header that hid it. Five forms, with `std::stoi` among them, were right without it, so it was dropped.
