# Choosing machines by their delay

*[A later design](following-quiet-machines.md) replaced this choice of machines.*

## The problem

On 32 real machines of 8 cores a pivot of the H-LU took 5 to 7 ms, where a model of the same network gave 2.9. Earlier work had put that
down to "the tail", and found no placement that helped. Every figure here is from real machines unless it says simulated. Sets of machines
differ and drift, so only figures in one row can be compared. Every Troth run gave the right digest.

## How we knew

**A round trip is the sum of a part for each end.** A matrix of UDP round trips among 32 idle machines had medians of 1.2 to 5.7 ms. Most machines
added 0.7 ms, and three added about 3. Those three lost 13% of their time to their hosts even when idle. The worst machines stayed the
worst for minutes.

**The chain goes through the worst of them.** We made the bare executor log every task and every flight, aligned the clocks by the quickest flight
each way, and walked the last chain. On 20 machines a pivot took 8.5 ms: 0.9 running, 1.8 in local queues and handovers, and 5.8 in 0.41 crossings.
Flights to one machine had a median of 10 ms and to most others 1.4. Whole stretches of the chain ran through that one machine's rows, up to 1,500 rows
below the pivot. Each row of 256-row blocks is a chain of its own, with three crossings a block, so it runs no faster than the pivots and
cannot catch up. Every machine that keeps a strip is therefore always nearly critical.

| Flights in that run, ms | Median | 90th percentile |
|---|---|---|
| Sender has no core busy; all 8 | 1.7; 2.0 | 6.7; 8.1 |
| Under 16 kB to that peer in the last 3 ms; 128 to 256 kB | 1.7; 3.7 | 6.7; 12.1 |
| To the best machine; the worst | 1.2; 10.1 | 3.8; 30.1 |

## Options, on the bare executor

65,536 unknowns, seconds, with machines ranked once by hand from a probe.

| Set | All machines | The best 24 | 16 for narrow strips, 24 in all | 12 and 16 | 16 of one zone; 16 of both | 14 of one zone, 26 in all |
|---|---|---|---|---|---|---|
| 32 | 6.62, 6.15 | 5.37, 5.22 | 4.98, 5.07 | | | |
| 20 | 6.66, 8.25 | | | 4.58, 6.07 | | |
| 32 | 6.24, 5.20, 5.84 | | | | 4.81, 4.31, 5.29; 5.00, 4.58, 5.47 | 4.93, 4.48, 5.22 |

So leaving machines out gives 0.70 to 0.87 of the time, and nothing else that we tried came near it.

## The design

One survey for the whole job, over the tree that waves already use, and one table of shares that every machine holds. The old rule had each
machine decide for itself from those it heard from. It looked only at task times and only at busy machines, and the H-LU's are mostly idle.

The choice minimises a model of the pace, in `task/machine_choice.cpp`, so that no threshold says "too slow". The share of time that workers are busy
says whether cores or delays are dear. A declined place is dealt again by a hash of the place, so a change in the table moves only that machine's places.

| Troth, 131,072 unknowns on 32 × 8, seconds | No survey | Survey | Exactly 16 kept | 24 kept, narrow strips on 12 |
|---|---|---|---|---|
| First form, old protocol | 13.97, 14.03, 13.10 | 13.51, 12.93, 11.83 | 11.60, 11.97, 11.34 | 10.81, 11.45, 11.51 |
| Steadied, new protocol; 0.2.0 took 15.35, 13.60 | 13.55, 12.77 | 11.93, 12.22 | | 12.89, 11.82 |
| The same on another set | 11.00, 10.87, 11.59 | 13.51, 11.14, 10.98 | | |
| That set minutes later, at 65,536 unknowns | 7.83 | 5.95 | | |

The first form thrashed: it kept 10 to 15 machines and swapped some at nearly every survey. A machine in use looks 15 to 25% slower than the same machine idle,
which was as much as its handicap of 1.2. Means over 2.5 s in place of 0.8, a handicap of 1.35, and counting cores as dear well before they are full cured it.

At full size that was still not steady enough. `tidewell` took 215 s against 231 for 0.2.0 on one set, but moved 270 GB against 230, and a trace at 524,288 unknowns had
all 32 machines on its last chain. So the means now lengthen as the job ages, up to 8 s.

With that, on a quiet set, `tidewell` took 181 s and moved 245 GB, against 217 s and 232 GB. `medium` took 21.5, 20.0 and 19.3 s against 20.2, 19.3 and 18.7, so we looked for harm there.
Two more runs each gave 24.2 and 18.4 s as it is, 19.1 and 19.5 with no survey, 18.2 and 19.6 when fewer machines are left out, and 18.4 and 19.3 with no stealing. We changed nothing.
With one link 10 ms slower and capped at 300 Mbit/s, it took 20.9 and 19.2 s where 0.2.0 took 42.4. The only other pair at a larger size, with the steadied form on a noisy set, was 49.1 s against 68.9 at 524,288 unknowns.

**By itself the survey gains 0 to 24%,** as the set has bad machines or not. The new protocol by itself gained 9% in the second row.

## What did not pay

131,072 unknowns on one set of 32 × 8, three alternating runs each, against 13.51, 11.14 and 10.98 s. The code is in `experiments/hlu-slow-machines`.

| Variant | Seconds | What had suggested it |
|---|---|---|
| Seven workers on eight cores | 11.40, 10.98, 10.16 | Eight spinning threads raise a round trip's 90th percentile from 3.2 to 5.3 ms, and seven only to 3.6 |
| W's last tile of each strip on L's machine | 11.88, 11.26, 11.45 | One crossing a strip, not two: 9% in the graph simulator with 1.8 ms of jitter |
| That, and near blocks solved where they are summed | 11.54, 11.97, 11.77 | 12% there |
| Strips of 512, with 256-row blocks solved where they are summed | 11.50, 10.89, 10.64 | 12% there |
| Machines that are left out still steal | 11.53, 11.53, 10.80 | |
| Without two changes that the baseline had: older terms added ahead of the newest, and triangles fetched at their readers' priority | 11.07, 12.10, 10.64 | Each was within 1% in `troth-hlu-sim` |

None can be told from the noise. We kept only the priority of triangles, which costs no code. Since strips of 512 and 256 tie, strips are not chosen at run time.
A second tier of quick machines needs a new kind of place and gained nothing that we could measure, so it is not in the product either.

`troth::prefetch` removed 21% of the tasks at this size (3.33 to 2.62 million). Those tasks took 1 µs each, so it changed neither time nor CPU measurably.
All unfolding together is under 4% of the work.

## Wrong guesses

- **That the tunnel handles packets one at a time,** so that urgent ones queue behind a fan-out. A ping behind 100 small packets to other peers was 0.7 ms late.
- **That the guest's scheduler delays the network's threads.** Idle priority, slices of 0.1 and 100 ms, and yielding every 0.2 ms changed no percentile. With all
  eight virtual cores busy, it is the host that takes 2 to 3% of their time, in pieces of up to 4 ms.
- **That TCP restarts slowly after a pause.** 256 kB took the same 7 ms by UDP, BBR and CUBIC, after pauses of 10 and 300 ms. Between zones a flow carries 60 MB/s.
  Two flows carry twice that for half of the pairs of ports, and six connections a pair gave the bare executor 4.86, 4.31 and 5.91 s against 5.00, 4.58 and 5.47.
- **That keeping to one zone matters.** It triples a pair's rate, and gained 4%.

## It does harm on machines of one core

We found this last, and have not mended it. On 128 machines of one core, as 256 nodes, 65,536 unknowns took 39.4 and 36.7 s against 27.9 and 24.9 for 0.2.0.

| 32,768 unknowns on another such set, in turn | Seconds | GB moved |
|---|---|---|
| As it is | 19.9, 19.8 | 4.7 |
| No stealing | 18.7, 19.2 | 4.7 |
| No survey | 15.1, 15.8 | 4.0 |
| Version 0.2.0 | 14.9, 14.3 | 3.8 |

So the survey costs 29% there. Our guess at the cause is that the model reads low mean load as spare cores, while the few machines near the pivot are full. Dealing declined places at random
then puts two hot tiles on one core. A machine's round trip also grows when its only core is busy, so the ones at work look slow. Try first to keep all but crippled machines
when they have one or two cores. Then try judging how dear cores are by the time that ready tasks wait, and not by mean load.

## What is left

In a traced run with the survey on, the last chain spent 13% running, 13% queued, 43% in 209 flights and 31% waiting for values that were set before their reader existed.
The last part is what unfolding ahead on a guess would attack. We designed that and did not build it. A wrong guess changes how a later block's sums are grouped, and a block's
sum depends on 10 to 20 tested blocks, of which one in 40 splits. So poisoning and redoing would repeat a third of the sums, and local repair needs a second unfolding beside the first.
The simulators put its gain at 4 to 10%.
