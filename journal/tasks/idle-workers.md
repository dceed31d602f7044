# What an idle worker does

## The problem

The [baseline](../main-job/baseline.md)'s worst small benchmarks were profiled with `perf record -e cpu-clock`. Three of them were
slow because of workers that had nothing to do.

- A `hop` over TCP took 196 to 340 µs, although a wake between two busy nodes took 10.5 µs. A chain round 8 nodes comes
  back after 8 hops. Once that outlasts the 500 µs spin, every node sleeps between its turns, and each hop wakes the
  agent's thread and then a worker. That keeps the round slow. This was reasoned from the two figures, and the cure bore it out.
- `spawn-loop` took over 1 µs a task. `take_best`, `steal` and `search` had 65% of the samples: 15 thieves polled the one
  spawner's queue, and took its tasks one at a time.
- `wait-local` took 817 ns on 8 nodes of 2, against 344 ns on one node. The two workers of a node shared one queue of pinned
  tasks. Its `push` and `pop` had 31% of the samples of `wait-remote`.

## What changed

1. While the network is fast and memory is not short, one idle worker of a domain goes on pumping for 5 ms.
2. A worker whose last tasks averaged under 2 µs looks into others' queues less often, down to once in 30 µs (`restraint.hpp`).
   While nobody sleeps, a short search is not counted in the shared number of searchers.
3. Each worker has its own queue of tasks that are tied to its node, and a coroutine woken from another node always goes
   to the same one.

The three were measured together, on a commit that also had other work since the baseline. The commits alternated on a quiet
machine, 16 cores, three runs each. Figures are median (worst). That machine was slower than the baseline's own.

| `troth-bench` | Shape | Baseline | After |
|---|---|---|---|
| `hop`, µs | 8 × 2, TCP | 335 (340) | 18.7 (18.8) |
| `pass-buffer`, µs | 8 × 2, TCP | 697 (1,464) | 157 (173) |
| `tiled-lu`, % | 8 × 2, TCP | 42.9 (41.2) | 50.1 (46.2) |
| `spawn-loop`, ns | 1 × 16 | 1,110 (1,232) | 534 (546) |
| `forward`, ns | 1 × 16 | 281 (314) | 116 (144) |
| `long-chain`, ns | 1 × 16 | 742 (766) | 306 (555) |
| `hot`, ms | 1 × 16 | 8.5 (9.7) | 2.6 (3.0) |
| `wait-local`, ns | 8 × 2 | 969 (1,043) | 419 (432) |
| `coroutine`, ns | 8 × 2 | 897 (942) | 686 (793) |
| `wait-remote`, ns | 8 × 2 | 2,692 (2,821) | 2,243 (2,303) |
| `empty`, ns: no change | 1 × 16 | 206 (215) | 189 (219) |
| `metg`, µs: no change | 8 × 2, TCP | 48.0 (48.2) | 47.9 (49.1) |
| `metg`, µs: worse | 8 × 2 | 5.7 (6.2) | 6.3 (7.2) |
| `wake-p99`, µs: worse | 8 × 2 | 4.8 (5.2) | 15.7 (16.6) |
| `fan-in`, ns: worse | 8 × 2 | 863 (1,087) | 1,012 (1,044) |
| `hot`, ms: worse | 8 × 2, TCP | 2.3 (3.1) | 3.7 (5.5) |

The causes of the four worse rows were not looked for. `medium` on one node of 32 workers did not move: 24.6, 24.3 and
24.2 s before, and 24.5, 24.2 and 24.3 s after. `spawn-loop` over TCP was not in that comparison and may be worse too: 778 ns at
the baseline, and 1,810 ns later on a slower machine.

## What is left, and what to try

[The cost of a task](task-path.md) takes up the main job and the figures in shared memory.

None of these ideas was built. The rows over TCP are taken up in [a later entry](../promises/cost-between-domains.md).

- **The main job.** In `medium` the three kernel functions have 95.2% of 782 CPU seconds, which is already 1.05 × the bound.
  Next come `retain`, decoding inputs, `wake`, `start` and `pin`, with 0.2 to 0.3% each. Prefetching inputs could win
  part of that 1.2%. `tidewell` was not profiled.
- **`wait-remote` in shared memory** is spread over queue, cell, value and task, each written by one core and read by
  another. An inbox without a lock would spare two of those transfers.
- **`empty` and `wait-local`** have flat profiles, with no function over 10%. The next step is to inline the runtime's calls
  into the task, by link-time optimisation.
- **`tiled-lu` over TCP** spent 28% of its CPU clearing fresh pages, on 4 nodes of a loaded machine. The likely cause is that
  dead copies fill their cache before any memory is reused. An age limit on that cache would show it.
- **`wait-remote` over TCP** is flat too. The directory's tables and the framing of each message lead, so the cure is
  fewer messages a wait.
