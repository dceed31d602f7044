# A job's environment is recorded, and nothing is compared

## The problem

Nodes had their keeper's variables. Troth replaced `getenv`, noted who asked for what, and failed a job whose machines differed in one.
Lists exempted what "describes the machine", and any value that was a path. Two keepers with `TABLE=/v1` and `/v2` gave a mixture in 5 runs of 5,
and two that differed in `TZ` in 4 of 4. Code that searched `environ` was never seen. `run --id` gave the answer for another `SEED`, since inherited variables were in no record.

## Options

| Option | Outcome |
|---|---|
| Narrow the lists again | Each earlier narrowing left another leak, and `environ` stays unseen. |
| Compare whole environments | Keepers always differ, so no job would run. |
| **Record the environment, and give nodes only that** | A variable that is not recorded is absent everywhere, so a mistake in any list can hide nothing. It breaks jobs that took a licence or `LD_LIBRARY_PATH` from their keeper, until they give `--keeper-env`. |

The names given to `--keeper-env` are themselves a recorded variable, `TROTH_KEEPER_ENV`. So no record changed its form, every comparison of jobs covers them,
and a job that lacks it is from an earlier release. Such a job keeps its keeper's variables, which its own runtime compares.

## Exceptions, and wrong guesses

- `TMPDIR` and the lists of devices still come from the keeper. Recording one node's would send the others to a folder or a GPU that is not theirs, and leaving them out would ignore what Slurm allotted.
- Passing every `TROTH_` variable of a keeper looked harmless, but programs name their own settings so too. Only `TROTH_CHECKPOINT_MS` passes.
- With nothing but `--env`, a site that exports `OPENBLAS_CORETYPE` got 4937.954285750874 from `submit` and 4937.954285750211 from a direct run. `submit` now records the five variables that choose kernels.
- One `TZ` is not one zone: a machine without the zone's file uses UTC in silence. Sending the file would need a path in `TZ` that differs by machine. So the zone's offsets are a word of the machine's identity.
- `getenv` is still replaced, only to default the counts of threads. A `setenv` in `.preinit_array` would be undone when the C library starts.
- `run` first left out the shell's and the allocation's variables always. Only `--resume` compares two runs, so without it that gained nothing, and `HOST=tables troth run` gave the program's default in silence.

## A program that relied on a keeper's variable

It now finds that variable unset, and one with a default says nothing. No way to make that loud was sound:

| Option | Why not |
|---|---|
| Refuse a job while its keeper has a variable that it lacks | Every shell has dozens, so every job would be refused. |
| Refuse only if the program's bytes have that name | It is a guess, which misses libraries and names that are put together, and refuses programs that never read it. |
| Give the variable a value that says what to do | `atoi` makes that 0, where the default was at least the program's own. |

## Pinning

Restoring the first thread's mask before `main` covers any library that pins at its load. It is not enough for OpenMP, which also pins a thread at its first parallel region,
so its variables are removed before any constructor runs. Restoring the mask in each worker would have overruled a `main` that sets one on purpose.

## Whole libraries

The hash skipped writable data when there was no build id, and trusted the id when there was one. It now covers every loaded segment, read from the file, once while the library is open.
Milliseconds to start a program and print its identity, best and median of 21, on four busy cores:

| Program | Before | After |
|---|---|---|
| No shared library | 14.7, 17.5 | 14.7, 18.3 |
| OpenBLAS, of 35 MiB, and `TZ=Europe/Berlin` | 18.4, 25.1 | 26.1, 37.0 |

Segments of over 64 MiB, as in CUDA's libraries, are left to their build id.

## What is left out, and when values go, in 0.4.0

The job does not have these, unless `--env` names them.

| Variables | Examples |
|---|---|
| [Counts of threads](../../docs/programs/blas.md), which are 1 | `OMP_NUM_THREADS` |
| Under Slurm, those that describe one node. `--keeper-env` gives each node its own. | `SLURMD_NODENAME`, `SLURM_NODEID`, `SLURM_CPUS_ON_NODE`, `PMI_*`, `PMIX_*` |

With [`--resume`](../../docs/cluster/launching.md) it also lacks these, so that it is the same job in the next shell or allocation.

| Variables | Examples |
|---|---|
| Those that name a shell or a terminal | `_`, `SHLVL`, `OLDPWD`, `HOST`, `HOSTNAME`, `TERM`, `TMUX`, `SSH_CONNECTION`, `XDG_SESSION_ID` |
| Under Slurm, those of the allocation and the step. `SLURM_ARRAY_TASK_*`, `SLURM_JOB_NAME`, `SLURM_SUBMIT_DIR`, `SLURM_CONF` and the caller's `SLURM_PROCID` are recorded. | `SLURM_JOB_ID`, `SLURM_NTASKS`, `SRUN_*` |
| Under Slurm, those of the login that asked for it | `SSH_AUTH_SOCK`, `KRB5CCNAME`, `DISPLAY` |

No job has those that make OpenMP [pin threads](../../docs/programs/blas.md).

No report, log, status or page shows a recorded value, except that a refusal names the kernels that OpenBLAS chose. The catalog has none. The values travel in a file that is kept as the job's inputs are, so give a secret that must never be stored by `--keeper-env`.

| The file goes | |
|---|---|
| In a running cluster | A few seconds after the job ends. One that was sent for a job that was refused, or had ended, goes five minutes after the last upload. |
| If the cluster stops sooner | As it stops, if the job was deleted or was `troth run`'s, and otherwise when it next runs |
| On a machine that was off or was killed | When it returns |

0.3.0 and earlier kept the values in the catalog. Those of jobs that have ended go at the upgrade's `troth up` on several machines, as do former holders' copies of the catalog. The others go when their job is deleted, which
starts the keepers' etcd afresh, or at the next `up` if the cluster stops in that second. A [site's etcd](../../docs/cluster/catalog.md) keeps them until the site has compacted and defragmented it, and its log has moved on.
