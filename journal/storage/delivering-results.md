# Getting input to a program, and its result to the user

Trials under a real Slurm, and with programs that use BLAS and the standard input, lost results that the cluster had computed rightly.
Nothing here is on a task's path, so no option was timed.

## Standard input

A job's standard input was `/dev/null`, so `troth run -- sum < numbers` printed 0.

| Option | Why not |
|---|---|
| Always read it to its end | Hangs on a terminal or an inherited pipe, and eats the list in `cat list \| while read x; do troth submit ...` |
| Refuse any input but `/dev/null` | Breaks every interactive use |
| Send a pipe only if its writer has finished | The same command would work or fail by timing |

A file is sent, by `pread`, so its position stays. For anything else the nodes get a file of one byte, whose position the keeper
shares. If it moves, the program has read its input, and the job fails with that cause. This needs nothing from the program, so it
holds for those built with older versions. `run` then reads the pipe and submits again, which is what a direct run would have consumed.

## Library threads

OpenBLAS reads its variables in its constructor, before any code of the program runs. Keepers can set them, but a direct run cannot.
Running the program again with `execv` would cover every library, but would restart a host program that had loaded Troth as part of a shared
library. So a constructor calls each library's own setter through a weak symbol. OpenMP's count is per thread, so each worker sets it too.

Machines are compared and not made to agree, since the kernels to pin differ by library, and pinning the oldest would slow a uniform cluster.
Libraries are compared by build id: hashing Debian's OpenBLAS would read 35 MB at every start.

## Resuming in another allocation

The whole cluster could have been kept on the shared folder and restarted. But its etcd members are bound to addresses and to a number of
machines, and both change. A checkpoint depends on neither. So each keeper notes the latest commit beside its parts, and the next
cluster links those files into its own stores and submits the job with that checkpoint. The folder is found by a hash of the program,
arguments, inputs and variables, not by Slurm's job id, so that a new `sbatch` after a time limit resumes too.

## Threads that `main` started

Nodes are forked, and a fork has one thread. Failing whenever other threads exist would have refused working programs, since OpenBLAS, allocators
and sanitizers start their own. A machine's nodes share their heap anyway, so such a process runs all of their workers itself.

## etcd under `ulimit -v`

etcd maps 10 GiB for its database, unless its quota differs from the default of 2 GiB, when it maps 1.1 times the quota. The quota is now one byte less.
