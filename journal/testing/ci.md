# A CI that is quick and steady

At 6777516b `.ci/run` took 1,571 s on 32 cores, and had failed on three of the last five commits. The aim was under 20 minutes when warm,
with no test eased, dropped or retried. The figures here are single runs on that host while eight builds shared it, at a load of 40 to 100, so they are upper bounds.
Earlier ones come from [the first study](../scale/scale-and-segments/ci-time.md).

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

## A host that stalls

CI refused c341a142 after 2,104 s, with five suites failed. Their logs all lie within nine minutes, in which a cluster took up to 30 s to elect a coordinator.

**Wrong guess: that we had flooded the disk.** The builds leave 6 GB of dirty pages, and the host wrote 5 GB in 10 s. In the next run the test phase wrote 30 to 140 MB/s and discarded about 700 MB/s,
mostly etcd's unwritten logs, with the disk idle for over half of the time. But it asks for about 1,000 flushes a second, so it depends wholly on their latency. These are the whole host's figures, with other builds beside.
By themselves, 407 of the release stage's tests wrote 146 GB, discarded 750 GB and flushed 1.1 million times. No test was measured alone.

**What we saw instead.** In that run the hypervisor began to take a quarter to two fifths of the CPUs' time. Flushes fell to 130 a second with the disk busy for most of the time, and the load rose to 350.
`perf` put 37% of all samples at the kernel's lock on the list of tasks, in `clone` and `exit`, and 16% in flushing other CPUs' TLBs. Over half of the former were Troth's: a keeper started and ended a thread for
every call and every answer, some from its loop. Keepers then fell silent for seconds, as in the refused run's logs. A slow disk alone never silenced one. That the refused run had this cause is likely, and not shown.

| Change | Its own gain | Weighed |
|---|---|---|
| A thread waits 3 s for more work | One test of salvage starts 373 tasks in place of 1,276, in the same CPU time. With 43% stolen, the lock had about 1% of the samples, under another mix of work. | A pool of fixed size would deadlock, since pieces of work wait for each other. |
| The tests' `TMPDIR` is an ext4 on a loop device in memory | The host's disk saw no flush from a minute of 20 tests. At most 4 GB were in use. With both changes those 407 tests passed, ten at a time, while a quarter of the time of the CPUs was stolen. | On tmpfs Troth counts checkpoints as memory and evicts nothing, so the tests would differ. |

`tests/support/with-stalling-disk` reproduced three of the failures, with 0.3 or 0.7 s. The busy host showed the rest.

| Failure | Cause | Mend |
|---|---|---|
| `lives_departures`, `ready` | It gave a healing catalog 10 s, and then said nothing. | It waits until its timeout, and says if that was not enough. |
| `keepers_left_out` | `rekey` ended once the catalog was open, though its `forget` had timed out halfway. | It finishes the `forget`. |
| `lives_requests` | The test's relay swallowed "working", so the command went round it. | The relay passes that on, and the command knows no other address. |
| `long_tasks`, `cluster_salvage`, and retiring all of etcd | `up` ran out of its 60 s, and `retire` of the test's 80, while both were getting on. | None but the two above. |
| `cluster_retire` | A new coordinator gives the last one 200 ms to answer, and `retire` gave up on a machine that was down for a moment. | It waits up to 30 s while that keeper answers. |
| `catalog_databases` | [A record was lost](../bugs/old-page-beside-laggards.md) if etcd had held an election. | Laggards of an earlier term vote. |
| `cluster_half_broken` | The test took a node's pid between two attempts. | It waits for one, as 35 other places now do. |
| `dashboard_truth_Group` | It compared two estimates from a job's first seconds, which can be three times too high or too low. | It waits for 7% of the job, and compares with the groups' own length. |

Three tests had been changed to take chance out of them.

- `account_patrol` slept past the tick of a file's time. That hid a fault: a write in that tick, or between the hash and the index, was never seen. The index is now dated just before its youngest file, which is so read once more. A second file that changes in that gap still waits for the reading of every six hours.
- `debugging_Report` keeps its longer job, but the report [asks for 25 looks again](../reports/why-a-job-is-slow.md).
- `restores_outlook` spares the coordinator, rightly. The record of losses only sets the pace of a new job's cuts, and a job's own losses do outlast the coordinator, which now has a test.

**The longest test before the clusters** was `sim_plants`, at 384 s. Its named test had ceased to catch `message-without-epoch`, and the search found it at seed 1,531 of 2,000. A new test does at seed 3.

## The stages and caches in 0.4.0

`.ci/run` builds first, and starts the tests with clusters only when the compilers have ended. The largest clusters run last, alone.
A test that is skipped fails its stage, and none is retried. The output ends with the slowest tests and each failure's message. The logs are in `build-logs/`.
As root with 64 GiB free, `scripts/with-memory-disk` gives the tests an ext4 in memory, so that the host's disk cannot stall them.

| Stage | What it checks |
|---|---|
| `lint` | `scripts/lint` |
| `release` | The suite, with warnings as errors and the [planted faults](../../docs/internals/testing.md), and each way of using Troth from another project |
| `address`, `thread` | The marked tests under ASan and UBSan, with the [fuzzers](../../docs/internals/testing.md); and under TSan |
| `shake` | The keeper's fault tests, on a keeper with [sanitizers and delays](../../docs/internals/testing.md) |
| `conda_clang`, `conda_gcc` | conda-forge's current compilers and libraries on glibc 2.28: a job, and random coroutines |
| `rare` | The tests of the known issues, and the largest simulation. It runs only when named, or from `scripts/release-check`. |

A clone at any path shares two caches with earlier runs. Deleting them costs only time.

| Cache | Holds |
|---|---|
| ccache's namespace `ci` | Objects. Other builds' are not used, since a source that is edited while it compiles can leave a wrong one. |
| `~/.cache/troth-tidy` | The sources that clang-tidy has cleared, by a hash of the tool, its configuration, the flags and every included file |

Tests start in the order of `tests/costs.txt`, the longest first. If a run ends waiting for one test, copy `build-logs/costs.txt` over that file.

Debian 12's `libboost1.81-dev` is unpacked under `.cache/root` if the default Boost is installed, since the two conflict. The scripts run one compiler for each core that has 2 GiB of free memory.
