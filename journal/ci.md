# A CI that is quick and steady

At 6777516b `.ci/run` took 1,571 s on 32 cores, and had failed on three of the last five commits. The aim was under 20 minutes when warm,
with no test eased, dropped or retried. The figures here are single runs on that host while eight builds shared it, at a load of 40 to 100, so they are upper bounds.
Earlier ones come from [the first study](scale-and-segments/ci-time.md).

## Planted faults

The 31 patches took about 2,300 CPU seconds, with a copy of the runtime built for each. They lay in the files that change most, and one that no longer applied failed CI.

| Option | Verdict |
|---|---|
| An enum of faults in one header | No. A new point would rebuild the whole runtime, in every build. |
| A macro with `#ifdef` | No. It reads badly inside a condition, and the product's build would not even parse the fault. |
| A function that compares a string | No. The simulator would compare on hot paths, and a mistyped name would plant nothing and say nothing. |
| A variable template, `planted<"name">` | Chosen. It is `constexpr false` in the product. In the simulator it is a flag that enrols itself, so an unknown name is refused. |

All 31 are caught in 54 s on four cores, with 197 CPU seconds and no build. At first two were still uncaught after three minutes of random seeds:
`message-without-epoch` and `salvage-drains-a-message`. Named tests catch each in 0.3 s, and their rows now say so. The latest seed that any other needs is 114 of 2,000.

## Lint

clang-tidy took 5,600 CPU seconds on every run.

| Option | Verdict |
|---|---|
| `--since` a commit | No. A fresh clone has no branch to compare with, and a changed header would be seen through only one of its sources. |
| A hash of the preprocessed source | No. It runs the preprocessor 790 times, and drops the comments and macros that some checks read. |
| A hash of every included file, listed afresh by `clang-scan-deps` | Chosen. A new header that hides another counts too. |

Two sources took 21 CPU seconds cold, and 1.8 warm. A change to a header that everything includes still lints everything.
A verdict is kept only if the hash is the same after the check, so an edit meanwhile cannot clear the wrong text.

## A wrong object from ccache

That last guard is what ccache 4.7 lacks. A clean tree failed to link, because the cache gave it an object with a class that existed only in another checkout.
That build had waited between ccache's hashing and the compiler, and its sources were presumably edited meanwhile. Compiling again mended it.
Such an object could as well link and misbehave, so CI has a namespace of its own. The price is that other builds do not warm it.

## The keeper under a sanitizer

`scripts/shake` had no recorded run. It built everything a second time, which is 4.6 GB, and the keeper a third, which is 2,250 CPU seconds.
It now runs in hard links to the usual build, with the keeper that the `address` stage builds anyway. The seed has become a variable, which only a build with ASan reads.

Of 25 suites of faults, four at a time on four cores, 24 passed, with no report. The first runs found two things, neither in the keeper:

- **Every keeper of `troth-chaos` hung at its start.** ASan's allocator reads the clock with its lock held, and the preloaded shim then looked up the real clock. It now does so as it loads.
- **`lives_evidence` lost a keeper to "invalid vptr".** That test leaves the keeper three descriptors, and UBSan needs a pipe to see whether memory can be read. A program of three lines gives the same report.

CI runs 21 of the suites and two sets of `troth-chaos`, which took 1,213 s in all, two at a time. `lives_requests`, `lives_leftovers` and `account_moves` passed, and are left out for their 500 s.
That set passed again with the keeper as it is now built. Four more sets of `troth-chaos` passed once: `quick`, `leaving`, `giving_way` and `groups`.
The release stage gives up one of its 16 places, which the largest simulation used to fill with a busy core.

## The rest

None of these was timed by itself.

| Change | Why |
|---|---|
| The 99 tests that must fail, and the largest simulation, run before a release | An improvement turns one of the former red, and some rest on timing. The simulator's other shards take 70 to 150 s beside the compilers, and stay. |
| `tests/costs.txt` orders the tests | A fresh folder ran them by name. A record in a cache would keep itself up, but then no two runs would have the same order. |
| The fault runs start longest first | Ten of them want 20 of the places, and the two longest were last in line. |
| The release build has the highest priority | The simulations and the packaging wait for it. |
| The outside project shares the compiler's cache | Its folder has a random name, so the runtime was compiled anew by GCC on every run. |
| conda-forge's packages are installed beside the other stages | Every stage used to wait for them: 64 s with the download. |

A wrong guess: that the conda stages miss the cache, since each clone installs their compilers anew. The files keep their packages' times, and three sources hit from a second path with both compilers.
