# Machines that would give other bits

## The problem

A task may run on any machine, so all must round alike. The program, the C library, BLAS and the shared libraries were compared before the first task.
Three things escaped: libraries that tasks open later, static code that asks the processor what it can do, and variables that a library reads from its keeper's environment.

## Libraries that tasks open

They cannot be known in advance, and opening them on every machine would run their constructors where the program never meant to. So each domain lists what it has opened,
and the lists are merged in the wave that ends each checkpoint, and in the job's last. A difference fails the job, since tasks of both kinds have already run.
Troth's own `dlclose` notes a library before it goes.

## Static code

| Option | Verdict |
|---|---|
| Always compare the instructions | Safe, but every job on a mixed cluster would lose machines, the main one included. |
| Trap `cpuid`, and give all machines one answer | Only some Intel processors allow it, and few virtual machines. |
| See whether the compiler's `__cpu_model` was linked | Misses libraries with their own `cpuid`, which is most of them. |
| Search the code for `cpuid` | Two bytes, which occur by chance in every program. |
| **Search it for `xgetbv`** | Nothing may use AVX-512 without it, and its three bytes are rare. A chance match costs machines, and never bits. |

Troth and OpenSSL have one each, which are known by address. The same search finds `rsqrtps` and `rcpps`, whose results differ by vendor, and those are then sampled.
Eigen cuts its products to the caches, so its three sizes are compared too. The solver has AVX-512 kernels that give the same bits as its others, which is why `troth::has_avx512` exists.

## Variables

| Option | Verdict |
|---|---|
| Compare whole environments | They always differ, by host name at least. |
| Give nodes only the submitter's | Breaks programs that rely on a site's modules or licences. |
| Look for each variable's name in the library's file | Reads tens of megabytes, and misses names that are built from parts. |
| **Replace `getenv`, and note who asks** | Exact, and free where nobody asks. The reads join the list of opened libraries. |

At first every difference failed the job. One keeper restarted with another value of a variable that a preloaded library reads then failed every job,
which the fault campaign showed at once. Reads made before `troth::run` are now part of a machine's identity, so that machine is refused.

The program's own reads count too, since its static libraries cannot be told from it. Paths and a machine's name may differ, and so may what `TROTH_MAY_DIFFER` lists.

That comparison has since been [deleted](../interfaces/recorded-environment.md).

## Cost

Each is the best of seven timed loops, on a busy 32-core virtual machine.

| | |
|---|---|
| Searching 5.8 MB of program, once in each domain's start | 4.9 ms |
| Listing the opened libraries, once in each node's checkpoint | 0.5 µs, and a message if the node is forked |
| `dlopen` and `dlclose` of a small library | 51 µs, against 40 |
| `getenv` | 0.2 µs |

## What is compared in 0.4.0

| Word | What it compares | To make machines agree |
|---|---|---|
| `glibc`, `libm` | The C library's version, and 36,000 results of its functions | Use one release of the system, and processors that all have FMA |
| `OPENBLAS_CORETYPE` | The kernels that OpenBLAS chose | `--env OPENBLAS_CORETYPE=Haswell`, or the oldest kind that you have |
| `OPENBLAS_NUM_THREADS` | Its threads, which it limits to the machine's cores | Ask for no more than the smallest machine has |
| `dgemm` | The bits of one product, by whichever BLAS is linked | The same, or for MKL `--env MKL_CBWR=AVX2` |
| A library's name | Its code and data, for every shared library but the system's own. | Install the same package, or link statically |
| `time_zone` | The offsets of the job's `TZ`, from 1900 to 2050 | Install the same `tzdata`, or give a rule such as `--env TZ=UTC0` |
| `locale` | The locale that `main` has set | Install it on every machine |
| `instructions` | AVX2, AVX-512, AMX and the vendor, if the program's code asks for them, or a shared library other than OpenBLAS or OpenMP is loaded. gfortran's `MATMUL` asks. | Ask with `troth::has_avx512()`, where both kernels give the same bits |
| `estimates` | The results of `rsqrtps` and `rcpps`, if the code has them or such a library is loaded | Compile without `-ffast-math`, and with `EIGEN_FAST_MATH=0` |
| `eigen_caches` | The cache sizes to which Eigen cuts its products | Include `<troth/eigen.hpp>` |
| `nodes=joined` | That [a socket or the like](../../docs/programs/api.md) is open at `troth::run` | Open it on every machine, or on none |
| `order_of_tasks` | The order in which `main` opened libraries that have tasks | Sort their names first |

Copies are matched by file name, or by path if one machine opens two files of that name. So a machine need not open what the
others do. A task that chooses a library's name by what its machine has is not deterministic. The system's modules for host names, accounts and ciphers are not compared.
A library that has no build id must stay on disk while it is open, or its copies count as different.
