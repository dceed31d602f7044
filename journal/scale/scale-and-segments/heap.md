# Additions to [heap.md](../../memory/heap.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## A heap that grows fast

The real solver on 32 workers grows its heap by 1.5 GB/s, and 4 of the 5 s on its critical path were tasks of over 1 ms that should take 30 µs. Memory that the host has not yet given the virtual
machine is mapped at 0.25 GB/s by one thread, 1.05 by four and 2.9 by sixteen; warm memory at 10. Once the heap had overtaken the prefaulter's one thread, all workers waited for the same page.
Seconds at 524,288 unknowns, two alternating rounds, with 3 cores taken by other work:

| Prefaulter | Cold | Warmer |
|---|---|---|
| One thread, 64 MiB ahead | 4.83 | 3.51 |
| Up to 16 threads | 4.02 | 3.24 |
| Up to 16, and 512 MiB ahead | 3.59 | 3.34 |

It now has up to half as many threads as cores, and leads by 8 MiB a core. Most stalls that remained were inside allocations, without a fault. Every thread that found no fit broke up the stashes, and one that
waited 4 µs for the lock yielded its core for a time slice. With one thread at a time doing the first, and a wait of 40 µs, 4.93 and 4.48 s became 4.40 and 4.06, with 5 cores taken.
The prefaulter's threads still take cores from workers in mid-task. Having workers prepare pages between tasks was not built.
