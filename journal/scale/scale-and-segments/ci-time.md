*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# Where CI's time goes

A cold `.ci/run` took 1,383 s on 32 cores. About 1,000 s of that was the build phase, which kept every core busy, so
only less work could shorten it. The test phases took 365 s on about 7 cores. All figures are CPU seconds of single
runs on a busy 32-core EPYC virtual machine, with Clang 16.

## The keeper, the catalog and the command

Their hundred sources are compiled in five builds. For `coordinator/roster.cpp` or its neighbours:

| Way | Seconds a source | Chosen? |
|---|---|---|
| Alone | 17 to 21 | |
| With a precompiled header | 11 to 13 | No. Most of the time is code generation for fmt and JSON, and ccache then declines the file. |
| With fmt compiled once | 12 | No. Distributions ship no static fmt, and its list of instantiations differs between versions. |
| Both | 6 | No |
| Eight as one file | 4.7 | Yes, in sevens. Eight private names had to change, and an edit to one source now compiles for twice as long. |

The runtime's 80 sources spend 4.6 of 5.0 s on headers. Precompiling the system's headers leaves 2.5 s, and `domain.hpp` 0.9 s.
Batches there need a dozen renames and change what is inlined, so they want a benchmark. That is the next thing to try:
the runtime is compiled in nine builds.

## clang-tidy

It took 5,600 s. No one check stands out: the slowest takes a tenth of a file's time, since each walks every header.
A precompiled header would not spare that walk. `scripts/tidy` checks up to twelve sources as one, which makes 114 runs of 383.
Two checks look only at the main file, and need 70 short runs more. `src`, `tests/sim` and `tests/rma` took 1,740 s, where five sampled
sources took 18 to 25 s each, and there are about 250.

## Planted faults

They took 2,300 s. Each fault ran seeds until ten failed, so the seven that only a named test catches, and the rare ones, ran all 2,000.
Five faults showed in just one seed of 2,000. A change to the scheduler draws the seeds anew, and would miss each of those a third of the time.
Now a patch names its test, a search stops at the first failure, and it may go on to 32,000 seeds. A seed counts only if it passes without the fault.

## Order

A fresh build folder has no record of its tests' times, so CTest ran them by name, and a long one could start last. Long tests now start first.
The transport's tests, 150 s under ThreadSanitizer, are three shards. Lint yields to the builds that long tests follow. The conda stages do not, since they start clusters.
