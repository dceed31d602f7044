# The number that is judged

The first idea was to judge one H-LU by parallel efficiency. That was wrong: a double-precision prototype at two million
unknowns has an average parallelism of 183, and 40 million tasks are only 0.06 s of work for 128,000 cores. So the headline is
seconds from submission to a durable result, with its ratio to max(work / cores, path) beside it, and a job of many systems
tests throughput. The ratio alone was dropped too, because slower kernels improve it; hence the frozen workload.

A second wrong guess was that H-LU makes hot diagonal blocks by itself. The prototype's have at most 211 readers, so the
calibrated job adds the 8,000 that the first user reports.

Plain random stealing was the first plan, on a guess of 200 to 500 µs a round trip. The test cluster measures 1.3 ms. In a
replay of the prototype's graph on 250 machines of 8 cores, random placement took 9.3 times the bound and tile placement 2.1;
without priority on sends, tiles were worse than random (8.9 against 4.9). Hence hints for place and priority, with stealing
as the correction.
