# The real solver on several machines

**Problem.** At 524,288 unknowns the H-LU took 3 to 3.5 times as long on 2 × 16 and 4 × 8 stand-ins as on 1 × 32, and on 32 real machines 2.1 times as long as on one.
Its kernels average 15 µs, each pivot needs the one before, and the strips were made for `troth-hlu`'s longer tasks.

**The roofline.** The work is about 85 CPU seconds and the path 2.4 s, so 32 workers need 2.7 s. The host does not give that: 16 workers take 6.4 s and 32 take 4.8, because
tasks read about 20 GB for each second of work. A simulation with free messages gave the strips below 1.11 and 1.41 times the time of 1 × 32.

## The H-LU

Seconds at 524,288 unknowns, median (range) of three alternating runs of `bench/solver_shapes`. All keep a strip of L and of W on one machine.

| Design | 1 × 32 | 2 × 16 | 4 × 8 |
|---|---|---|---|
| Strips of 4,096, panels of 2,048, leaves of 128, before the one-sided protocol | 4.85 (4.77–5.79) | 7.43 (7.02–7.84) | 8.22 (8.22–9.44) |
| Strips of 4,096, panels of 1,024, leaves of 64 | 4.77 (4.41–4.80) | 7.13 (6.98–7.41) | 9.59 (8.60–10.19) |
| The same with strips of 2,048 | | 7.17, 7.11 | 9.26 (8.40–11.20) |
| The same with η = 10 | 4.62 (4.37–4.72) | 6.64, 7.82 | 8.99 (8.58–9.58) |

Rows with two runs lack one in which the solver chose to stay on one machine: no trip had taken under 0.5 ms.

Remote atomics at 131,072 unknowns on 2 × 4, by the largest block that is kept with its pivots: 496k at 128 rows, 414k at 512, 385k at 1,024 and 386k at 4,096. With panels of 2,048
rows it is 340k at 512 and 296k at 2,048. A whole panel is now kept with its pivots.

Panels of 2,048 were timed only on a host whose processors were heavily shared. There 1 × 32 took 17.1, 10.5 and 13.3 s against d03b5d3's 17.6, 8.7 and 9.7, and 2 × 16 took 18 to 28 s.
That proves little, but a longer path suffers more from stalls, so panels stay at 1,024. On that host 32 one-worker jobs of 131,072 unknowns took 27 s together and one job
of 32 workers 2.4 s, which is 35% of their throughput.

On real machines of 8 cores (one run each), one machine took 12.5 s and four took 24.4 s with strips of 16,384. So the solver times a trip as it starts, and on a slow network
takes only the machines that its factors need. Given 32, it then took 13.6 s.

**The tail.** In a trace at 262,144 unknowns, three substitutions were 0.6 s of one worker's time, and freeing the factors in their last reader 0.2 s. Each panel now applies its older blocks
off the chain, and the factors are freed by a tree of tasks. Together they made no difference beyond the noise at 1 × 32 (4.72 s before and 4.77 after, with other changes to the runtime between).

## Sizing the team

The first rule took machines for up to 32 cores if a trip took under 0.5 ms. So a machine of 64 cores never had a partner, whatever the work, and 131,072 unknowns were spread over 2 × 4, which is slower than one of the two.
In a first trial, eight sampled rows give the ranks and time the kernel. From them come the seconds of factoring, F, and of residuals, R. For N rows on m machines of c cores, it expected

    max((0.4 + 1/m) F/c, 3 µs N) + R/(m c) + N (4 µs + trip/64) + the cost of joining m machines

and F/c + R/c on one. In the first term m counts no more than one machine for four strips. The constants were fitted by hand to these runs, so the agreement is no test. Nothing was timed on machines of 64 cores.

| Unknowns; F, R | Machines | Expected, s | Measured, s |
|---|---|---|---|
| 131,072; 8.5, 2 | 8 × 1 | 5.7 | 6.2, 6.4, 6.7 |
| | 4 × 2; one of them | 3.9; 5.3 | 4.4, 4.8; 5.8 |
| | 2 × 4; one of them | 2.9; 2.6 | 3.2; 3.0 |
| 524,288; 70, 15 | 2 × 16; one of them | 7.4; 5.3 | 7.1; 6.4 |
| | 4 × 8 | 9.4 | 8.2 to 9.6 |
| | 4 × 8 with trips of 2 ms; one of them | 25; 10.6 | 24.4; 12.5 |

On a heavily loaded host, three alternating runs on 2 × 4 took 5.14, 5.18 and 4.00 s with both machines, and 4.05, 2.98 and 3.43 s with the one that the trial chooses.
But on 8 × 1, 65,536 unknowns took 5.1 to 5.5 s against 4.4 to 5.3, and 24,000 took 1.7 times the CPU. No shape may get slower, so it waited for [narrower strips](#fewer-tasks-and-narrow-strips).

## Why 8 × 1 is idle

In a trace at 131,072 unknowns, 7.8 of the critical path's 8.3 s are spent queued and 0.4 s on the network. The simulator, charging each task its real CPU time, shows why: the machines take turns.
Most of a strip's work lies in its own diagonal block, and one machine does all of that before the next can begin. Spreading it costs about as much in messages as it gains.

| Placement, on 8 × 1 | Simulated at 65,536 unknowns, s | Measured at 131,072, s | GB | Remote atomics |
|---|---|---|---|---|
| Strips of 4,096, as kept | 5.2 | 6.2, 6.4 | 0.7 | 0.7M |
| Strips of 1,024 | 4.2 | 5.8, 6.3 | 1.3 | 1.3M |
| The same, with no place ever declined | 3.9 | 5.3, 6.0, 7.1 | 1.8 | 1.7M |
| Strips of 512, likewise | 3.5 | 6.1 | 2.2 | 2.5M |
| Strips of 1,024, and W's small blocks four machines on from L's | 3.5 | 7.5 | 2.2 | 2.1M |
| `troth-hlu`'s placement | 3.2 | 6.5 | 2.7 | 2.5M |
| Each small block kept with its rows | 3.9 to 4.4 | | | |
| Strips of 4,096, with large blocks first, unfolding first, or by columns | 5.6 to 5.8 | | | |

1 × 8 takes 1.4 s simulated and 2.3 s measured. The simulator charged 2.5 ns a byte and nothing for the protocol's operations, and the host was loaded. With RDMA's costs, small blocks kept with their rows took 2.3 s.
So narrower strips should be tried again once an operation costs much less than today's 5 µs. The simulator also showed the runtime leaving out three of eight equal machines when strips were narrow.

## Fewer tasks and narrow strips

The target was 8 × 1 within 1.5 times 1 × 8 at 131,072 unknowns. **It is missed.** The ratio fell from 3.4 to about 2.6, as both shapes gained.
On 8 cores of a quiet host, in turn, 9e53c13b took 4.81, 4.26 and 4.36 s on 8 × 1, and 2.13, 1.73 and 1.90 on 1 × 8. That is 2.3 to 2.5 times, so the aim of 1.5 is **missed**. Its CPU time alone is twice as much.
The final code was first timed on a host with a load of 200, which flatters the ratio. In three alternating rounds against e4c967f, 8 × 1 took 5.8, 5.6 and 6.5 s for 9.9, 8.8 and 8.9,
2 × 4 took 5.3, 4.4 and 4.3 for 7.4, 8.0 and 6.1, and 1 × 8 took 4.2, 3.7 and 3.1 for 6.1, 4.2 and 3.8.

**What each change gained.** Median seconds of three runs on a quiet host of 32 threads, with four such jobs side by side, which slows all of them:

| | 1 × 8 | 8 × 1 | GB sent |
|---|---|---|---|
| Strips of 4,096, with floats read in place, and the residual begun after the back substitution | 2.89 | 9.97 | 0.8 |
| Blocks that touch in at most four pairs of leaves are compressed: 286k tasks for 785k | 2.07 | 7.59 | 0.6 |
| Strips of 1,024 | | 6.20 | 1.4 |
| Prefetching | | 6.65 | 1.4 |
| Strips of 512, and of 4,096 for blocks over a panel | | 5.95 | 1.6 |
| Unfolding a panel ahead, with tasks pinned | | 5.39 | 1.6 |

By themselves, on strips of 1,024, unfolding ahead gave 5.84 and pinning 6.50, so only the first was kept. In traces, waiting for the back substitution cut the tail from 1.1 s to 0.6.
2 × 4 took 3.41 s with strips of 4,096 and 2.99 with 2,048, and 4 × 2 took 4.40, and 4.35 with 1,024. So a strip has 512 rows for each core, up to 4,096, and 4,096 on a slow network.

| Lost, against 6.65 s | Seconds |
|---|---|
| Large blocks earlier or later; unfolding first; rows weighted 3, 6 or 7 eighths | 6.4 to 6.6 |
| Blocks near the diagonal first | 6.3 |
| Leaves of 128; panels of 2,048; 16 terms | 6.3; 5.9; 6.3. Each would also refuse saved factors. |
| W four machines on from L | 6.2, with a fifth more bytes |
| Strips of 256, against 5.95 for 512 | 5.5, but also 5.5 with unfolding ahead |
| Compressing whole neighbouring panels into one value (24 pairs of leaves), on a loaded host | 1 × 8 took 2.5 s for 1.4, and 8 × 1 took 5.9 for 4.7 |
| Several prefaulting threads, on 1 × 32 at 524,288 unknowns and a noisy host | 8.33, 8.94, 7.32 against 8.28, 7.91, 7.69 |

A whole subtree as one value and one task was only costed. Factoring a diagonal panel, solving its neighbour and updating the next would take about 11 ms on one core, which triples the path on every shape.

**Accuracy.** With touching blocks compressed, two of three sets of random soundings needed a second correction. The guess that sampling had missed the contacts was wrong: reading every entry changed nothing.
A block of high rank ends just within its tolerance, and one of low rank far within. Cutting high ranks four times more finely cost all of the gain. Twice keeps one correction, and takes 7.3 CPU seconds for 10.1 on the
seafloor, 5.4 for 5.9 on a sphere, and the same as before on soundings. Below a tolerance of 1e-5 nothing is changed.

**The roofline and the profile.** In a trace of 3.6 s, sending the program took 0.26 s, clustering 0.1, the factors 2.55 and the check and result 0.65. Workers were 39% in tasks, 21% on the network and 40% idle, and the kernel took 8 s,
much of it for the first touch of 2 GB. So even with no idleness the job needs 2.2 s, which is 1.6 times the 1.35 s that 1 × 8 took. The target needs both a third of the bytes and a chain that never queues, and each placement trades one for the other.

**The team.** The model of `solver/team.cpp` was fitted by hand to the runs above. A share of 0.15 to 0.3 of the factoring is done in turns, by the strip's width, and sharing adds 0.6 to the work.
24,000 unknowns took 2.00, 1.59 and 1.40 s on one, two and eight machines of one core, and 8,000 took 0.52, 0.69 and 0.82. One machine of 16 cores still beats two on the seafloor, and the model says so.
Large machines share a costly or undeclared kernel. Nothing was timed on machines of 64 cores.

## Patches

The first design stored the matrix for the iteration, and took three times the H-LU's memory. This one computes each product afresh, more roughly as the residual falls, with the routine
that refinement already has. It peaks at 4.5 GB against the H-LU's 5.3, and takes 3.75 s at 1 × 32.

It is not the default, because on closed resonant surfaces it gives up and the time spent is lost, and because each right-hand side costs several products where the H-LU needs one.

On 32 real machines it took 6.7 s at 524,288 and 19.2 s at 2,097,152 unknowns, against 12.5 and 67.1 s for the H-LU on one (one run each). The cores were 8% busy. Two causes were
read from the code, not traced: 80 MB of geometry went to every machine, and a far block of 262,144 rows was one task. Each machine now builds its geometry from 8 MB, and no block
of a product is over a thirty-second of the rows.
