# Late fetches and queues on the main job's chain

**The problem.** `tidewell` takes 0.96 of 6777516b's time, and the target is 0.8. [The bisection](../main-job/bisecting-the-main-job.md) blamed late fetches and queues. Memory and packets had also grown.

## The questions, written before the machines were started

Stand-ins have no round trips, stalls or tunnels, so they cannot answer these.

1. Are workers idle beside queued tasks for 42% of the time, and is a tier overloaded?
2. How much of a flight on the last chain lies before its write, on the wire, and after its arrival?
3. Which change made memory and packets grow?
4. Does the chain shorten when a block sums its older terms before its last rank test?

Second set:

5. A flight is twice as long between machines that have no free core. Is that their cores or their bytes, and does a worker that gives way cure it?
6. The simulator gives queues too much weight. Does one crossing a strip win on real machines?
7. Is memory back at 6777516b's?

Third set:

8. With the lanes' old rule, are packets and memory back at full size?

**Decision.** Proxies lengthen their lingering one step at a time, and the lanes' rule for long paths is restored. **No design against late fetches or queues was kept, and the target is missed.**

Each set was 32 × 8, with seed 2, and every finished run gave its digest. [The code and the runs](../../experiments/late-fetches/README.md) are kept.

## Idle beside queued tasks

It is true, and a trace gives even more: 54 to 71% in each eighth of 524,288 unknowns. **But no tier is overloaded as a whole.** The work comes in bursts, on the few machines whose strips are due.

| By eighths of the pivots | Busy | Time with 8 tasks or more queued | Tasks queued in the tier |
|---|---|---|---|
| The machines that have pivots | 22 to 28% | 23 to 31% | 93 to 137 |
| The others | 34% in the second eighth, falling to 7 | 40%, falling to 8 | 1,631, falling to 55 |

Most of the queued tasks are far work, which has time to spare. A kernel takes 0.2 ms and a flight ten times that, so lending cannot move the rest in time.

## Where the chain goes

| ms a pivot, at 524,288 unknowns | Before the write | On the wire | In the socket | From read to ready | In all |
|---|---|---|---|---|---|
| Values that were asked for in time | 0.21 | **2.00** | 0.07 | 0.05 | 2.33 |
| Late fetches | 0.11 | 0.09 | 0 | 0 | 0.21 |
| Queued | | | | | 0.43 |
| Running | | | | | 0.61 |

Another 0.40 is eight late fetches through relays, which the tool took for long flights, and whose causes it so passed over. They are left out of the table.

- **Half of the chain is between our write and the receiver's kernel.** At the median Troth adds 0.15 ms to a flight of 4.0. A value already leaves for its known readers as it is set, in one flight.
- **Late fetches are about a twentieth,** and half of what the bisection said. It counted a value that was already on its way when its reader was spawned.
  Its queues were too long as well, since a task's readiness was stamped by a coarse clock. A trace now has the true time.
- **The wire is slow when its ends are busy.** For all values of 4 to 40 kB its median is 1.9 ms between machines with a free core, 2.7 or 2.9 if one has none, and 3.6 if neither has. And the chain is always on the busiest.

It is more their cores than their bytes. In one run of the second set, at 50 to 150 MB/s, the median was 1.0 ms with a free core at both ends, 1.4 at one and 2.1 at neither. Over 300 MB/s it was 1.7, 2.0 and 2.6.

## The designs

55 runs of 65,536 unknowns on the second set each had a random choice of these. A figure is ms a pivot from row 16,384, with ÷ without, from a fit that allows for drift. Single runs scatter by 11%.
The first set's figures are the job's time, as medians of three or four runs against four.

| Design | Second set | First set | Simulated, at 32,768 |
|---|---|---|---|
| **A block sums its older terms before its last rank test,** so that those are fetched and added off the chain | **0.92 ± 0.04** | 1.01 | 1.01 |
| Workers have time slices of 0.2 ms; of 50 ms | 0.94; 1.02, ± 0.05 | | |
| A worker yields after each task | 1.01 ± 0.05 | | |
| An idle worker polls, for a fifth more CPU | 1.02 ± 0.04 | 0.96, with no lending | |
| One lane, for 8% fewer packets; Reno | 0.98; 1.04, ± 0.04 | 0.97 for both | |
| One crossing a strip; and older tiles on the other machine | 1.07; 1.13, ± 0.05 | | 0.96; 0.97, with three times the jitter |
| Three machines to a strip, and far solves leave the pivots' | 0.99 ± 0.05 | | |
| Large sums and unfolding have more priority | | 1.07 | 1.01 |

The best three then ran together on `medium`. The second row has the new lingering, and the simpler rule for lanes.

| In turn | Seconds | Thousands of packets | Peak, GB |
|---|---|---|---|
| 6777516b | 18.2, 18.7, 20.7 | 1,283 to 1,325 | 9.18 to 9.21 |
| None of them | 20.1, 21.2, 20.3 | 1,441 to 1,494 | 9.26 to 9.55 |
| Older terms first, short slices and one lane | 16.6, 17.6, 21.1 | 1,207 to 1,262 | 9.30 to 9.38 |

Summing older terms first is the best lead. It was not kept, since it gained on one set of two, was never timed alone at a larger size, and assembles large blocks sooner, whose memory at full size is unknown.
**Wrong guesses:** that one crossing would win where flights are long, and that a yield would give the tunnel its core.

## Packets

The simulator has no lanes, and there c341a142 sends 4% fewer packets than 6777516b. On real machines one lane took away all of the growth.
So it came with [the simpler rule for lanes](../main-job/bisecting-the-main-job.md#each-mechanism-by-itself), which sends a value and the small chains beside it on two connections. That change had been judged by time alone, and is undone.
Letting values of up to 40 KiB take the main lane would be shorter, but a burst of those then holds up urgent chains, and a test showed it.

## Memory

| 65,536 unknowns, the first set | Heaps' peaks, GB | Most operations on a home |
|---|---|---|
| 6777516b | 2.18 to 2.20 | 96 to 124 |
| c341a142 | 2.33 to 2.42 | 93 to 97 |
| The same, if every proxy lingers for 10 ms | 2.18 to 2.23 | 93 to 105 |

**Wrong guess: husks, the cache or fetching ahead.** Without husks the simulator's heaps were no smaller, and a hinted job guesses nothing. It was [the longer lingering](../promises/whole-life-of-a-value.md#releases).
A hot value's proxy, or a relay's, went from its first stay straight to 4 s. A few hundred did so, but some were the H-LU's nodes, and each of those keeps a whole subtree of L.

| Simulated at that size | The heaps over time, MB s |
|---|---|
| c341a142 | 5,722 |
| Always 10 ms, which gives up the bound on releases | 5,418 |
| Five stays of 10 ms, and then 4 s | 5,564 |
| No long stay for a value that holds futures, which gives up the bound for those | 5,517 |
| **One step at a time: 10, 40 and 250 ms, 1 s and 4 s** | **5,555** |

So a proxy stays long only once it has been away for a good part of that time. It costs one more release from each domain.

On `medium` the peak was then 1 to 4% above 6777516b's, where it had been 12% or more.

## The kept code at full size

One `tidewell` at e4e24fa7, on a third and noisy set, took 182.5 s. It peaked at **55.7 GB and sent 12.2 million packets,** and a home served at most 157 operations.
6777516b's run after it was cut off at about 165 s by the time that we had allowed, so **there is no ratio of times.**
On the two earlier sets, 6777516b had 56.1 and 57.6 GB with 12.2 and 13.4 million, and the code before these changes 58.9 and 59.2 GB with 14.4 and 15.3.

## The quick network

Nothing was changed. On a quiet host of 32 cores, c341a142 had a placed stencil's METG at 61 to 83 µs in six runs, with a median of 73. The target of 60 is **missed**, and the earlier 116 was the host.
A remote wait took 2.4 to 2.8 µs on 4 × 1, in turn with 6777516b's 2.6 to 2.8, and 3.2 to 3.7 on 8 × 2 against 3.7. The target of 2 is **missed**.
A path of its own for small values was again not built: [it could save](../promises/quick-network.md#where-a-steps-time-goes) 1.5 µs of a value's 13.
