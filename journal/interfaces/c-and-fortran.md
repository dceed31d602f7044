# C, Fortran and the checking mode

A solver team's time loop is often in C or Fortran, and the driver was C++ templates only. gfortran also makes large local arrays static, so several workers gave wrong sums in silence.

## The C API

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| What a handle is | A number that is never used twice, looked up in the task's table or the driver's. A stale one is an error. | A pointer. Fortran copies handles bit by bit in array constructors, and gfortran 12 does not finalise function results, so it would dangle. |
| What an argument is | A handle too. `troth_array` copies at once, so a section or an expression may die before the call. | A struct that points to the data, which would outlive the compiler's temporary |
| A misuse in a task | The call returns, and the first error becomes the result | `longjmp`, which needs no checks in kernels but leaks allocatables and breaks OpenMP regions |
| The module | Installed as source | A `.mod` file, which suits one compiler, and would make Troth's build need it |

Each function is a kind of task, so errors, traces and learnt times have its name.

CMake links a mixed program with the C++ compiler, where `-static-libgfortran` does nothing. Naming the archive early could mix it with the shared library, so two linker scripts of one line stand for it and for libquadmath.

The checks of libraries took a shared libgfortran for a part of OpenBLAS, whose kernels can be pinned. But its `MATMUL` chooses kernels by the processor. It now counts as such a library if any loaded file imports that.

### What a tester found

- The module left it to the compiler to pack a section, by a `contiguous` parameter. gfortran 12 does not for the name of an `associate`, so a task got other elements in silence, and `troth_get` wrote to them. The module now packs for itself, with `select rank`. A C descriptor would be shorter, but its layout differs between compilers.
- `troth_fail` in an OpenMP region was lost, and the task's result counted. Nothing ties a pool's thread to a task, so it fails the job, and that thread never returns.
  Reading later showed the same of every other error there: `troth_view` gave `NULL`, a kernel skipped that term, and a sum of 10 came out as 1. All errors now take that one path.
- An elemental `=` released a handle that a later element still had to read, so `u(2:3) = u(1:2)` was an error.

## The checking mode

Workers call tasks through a table. With `TROTH_CHECK` they are given another table, so the usual path has no new branch. Only the writing of a padded type looks at one more thread-local word.
Inputs are copied before the first run, which may update a buffer in place. Padding is left out by the code that the driver uses for the same purpose.
A difference fails the job, since the first result cannot be trusted either. A race that spoils both runs alike, or neither, is not seen in that task.

## Speed

These are three alternating runs on 32 quiet cores, with two stand-ins of 2 workers. Both changes were in one build, and each touches only its own rows.

| | Before | After | |
|---|---|---|---|
| Thousands of unawaited calls a second on the cluster, C; C++ has 234 to 275 | 207 to 219 | 241 to 259 | A scalar in its parcel's body, with no block. Kept. |
| The same in Fortran | 211 to 226 | 240 to 269 | |
| The same on one host, C | 341 to 360 | 227 to 412 | No gain is shown |
| The same on one host, Fortran | 284 to 360 | 268 to 374 | Nor here |
| 1 GB into the cluster, GB/s, nine runs of the three languages | 0.87 to 1.01 | 0.68 to 0.96 | Pieces of 1 MiB, ciphered on one thread and copied on another. Dropped. |
| 1 GB out | 0.38, then 0.80 to 0.87 | 0.67 to 0.83 | |

**A wrong guess** was that the thread that both ciphers and copies is the limit. Splitting it lost about a sixth (`experiments/driver-two-carriers.patch`). That started a thread for each piece, and made the pieces larger, and the two were not timed apart.
So the cause is still unknown, and the target of 1 GB/s is missed. The manual's figures for arrays on a cluster are those before that change.

## The three languages on 32 quiet cores

`bench/calls.c` and `bench/calls.f90`, built as above with `-O2`, beside [`calls-bench`](../../docs/programs/driver.md) and run as it is. These are ranges of three runs on 32 quiet cores of an AMD EPYC.

| | C++ | C | Fortran |
|---|---|---|---|
| A call and its get on this host, in µs | 14 to 15 | 11 to 16 | 15 |
| The same on a cluster over loopback, in ms | 0.46 to 0.47 | 0.47 to 0.49 | 0.40 to 0.48 |
| Thousands of calls a second, not awaited, on this host | 450 to 540 | 230 to 410 | 270 to 370 |
| The same on the cluster | 230 to 270 | 240 to 260 | 240 to 270 |
| An array of 1 GB, in or out, on this host, in GB/s | 4.3 to 5.8 | 4.3 to 5.8 | 4.1 to 4.5 |
| The same on the cluster, where most runs miss the target of 1 | 0.38 to 1.01 | 0.83 to 0.99 | 0.80 to 1.00 |
