# Fetching ahead with no hint

## The problem

Without hints, over half of the H-LU's last chain was fetches of values that existed already. A task that unfolds the recursion waits for one input, while it holds the futures that its children will read.
They ask only once they are spawned. A coroutine that awaits two streams in turn has the same fault.

## Options

All times are simulated, on 32 `virtual` machines of 8 cores, at ddf6ddce. Differences under 3% are chance. The H-LU has 32,768 unknowns and no hints, and takes 3.36 s.
In this table its homes serve 16 readers directly, which alone gives 2.89 s.

| What is asked for | H-LU, s | Thousand packets |
|---|---|---|
| Only inputs | 2.89 | 279 |
| Futures in a waiting task's arguments, if 40% of their route's are read | 2.80 | 277 |
| **And those one value deeper** | **2.57** | 304 |
| Two values deeper; three | 2.65; 2.67 | 319; 339 |
| Two deeper, and: if 20% are read; for ready tasks too | 2.62; 2.61 | 339; 330 |
| Two deeper, and: no depth in a route; empty futures take up a position | 2.66; 2.69 | 332; 305 |
| Two deeper, and nearly every future that is seen | 2.63 | |

The last row shows that no better guess is to be had. Late fetches are now 15% of the last chain, and the rest is flights that placement decides.

| Program | Before, s | After | Bytes |
|---|---|---|---|
| H-LU, with 8 direct readers as before | 3.36 | 2.76 | +3% |
| `traffic --work 20` | 3.68 | 2.14 | The same |
| `catalogue --work 1` | 0.68 | 0.68 | +20% |
| `fronts --work 50` | 2.87 | 2.84 | +3% |
| `endgames --work 100` | 2.39 | 2.42 | The same |

At 131,072 unknowns, this and [the change to who is served directly](../promises/whole-life-of-a-value.md#who-is-served-directly) took the H-LU without hints from 13.28 to 10.54 s. At 91bab7dc, with other changes to placement, it took 13.22.

## What failed

- **`endgames` first took 2.98 s, and moved a third more.** Each machine reads most of a library of 192 tables sooner or later, so it asked for them all at once, ahead of the one that it needed.
  Now a value is opened once for each route, and one task brings at most 512 KiB, by the sizes that each route has had.
- **The hinted job lost 1 to 2.5%** (5.55 to 5.69 s at 131,072 unknowns), for 17% more packets. Its own prefetches come earlier, since they go to machines that have no task yet. So a job that calls `prefetch` guesses nothing.
  For the same reason learning cannot replace that hint. They share the last step.
- **On `ethernet` nothing gained:** the H-LU took 0.444 and 0.443 s on 8 × 64, and `traffic` 0.531 and 0.526, for a sixth more packets. So it is off where round trips are short.
- **Following only futures that nobody had asked for** left every other link of a stream unseen, and `traffic` at 2.31 s.
- **A machine cannot tell by itself whether work may be dropped.** Its guess would hold the last handle on a trial that another machine had spawned. So every handle from a machine that has seen droppable work says so.

## Beside dealt graphs

At 4cce6fd7, with and without it, in seconds. The second half of the programs were only timed, and two of those vary so much by seed that three are given.

| Program, and its `--work` | Off | On | Program | Off | On |
|---|---|---|---|---|---|
| H-LU, 32,768 | 2.97 | 2.67 | `rivers` 30 | 2.46 | 2.14 |
| `traffic` 20 | 2.50 | 1.60 | `joins` 100 | 3.06 | 2.92 |
| `catalogue` 1 | 0.46 | 0.41 | `radiation` 100 | 4.24, 4.30, 4.30 | **4.76**, 3.86, 3.72 |
| `endgames` 100 | 2.22 | 2.14 | `treaps` 0.5 | 0.51, 0.47, 0.52 | **0.55**, 0.46, 0.49 |
| `alignment`, `fronts`, `clustering` | | The same | `cholesky`, `particles` | | The same |

**Its cost** was counted with `perf`, on four stand-ins of a busy host that were made to guess. It took 0.2 µs for each task of `catalogue`, and 1.2 for the H-LU, whose tasks hold tens of futures and follow kernels that empty the caches.
Prefetching a sighting with its proxy brought that to 0.9 and 1.1, which is 0.3% of the job.

**Carrying more gained nothing.** With values of up to 512 bytes, 8 KiB in all and 64 handles, `catalogue` took 0.36 s for 0.33, and five others did not change.

**Not built: senders that ask for their receivers.** The study's replayer values it at 5% of the H-LU. A stream of values that are too large to be carried still moves one link for each round trip, and only that would cure it.

## The rules in 0.4.0

A task asks for its inputs when it is spawned. If round trips are over 300 µs, a machine also asks for futures that no task reads yet: those in the arguments and inputs of a waiting task that spawns,
those in a coroutine's arguments and in what it awaits, and those one value deeper. It counts, for each function, depth of spawning and position, how often such futures go on to be read there, and asks for those where most do.
One task brings at most 512 KiB in this way. Nothing is guessed while memory is short, or in a job that calls `prefetch` or has droppable work.
