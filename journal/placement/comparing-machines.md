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
