# What a value costs over its whole life

## The problem

The bounds on [hot values](hot-values.md) held for one burst of readers. On 32 real machines a home sent 35 copies and served 575 operations, where the manual said 16 and 128.
A value of 64 KiB that held one future was sent 284 to 420 times to 40,000 readers on 24 stand-ins. One program moved 74 GB for 0.7 GB of live data. There were four causes:

1. A copy that held a future was never cached, since it would have kept that promise alive.
2. The cache forgot a copy however often it had come.
3. Each time that a machine's readers went, it released again, straight to the home.
4. Urgent readers had 16 direct places, and the tree's 8 came on top.

Commit 4cce6fd7, whose message was lost, holds all that follows.

## Caching a value that holds futures

| Option | Why not |
|---|---|
| Keep it for a time | Any time is too short for some program, and all of it delays the freeing of whole trees |
| Keep it until the home says that it is freed | A new message down the tree. The copy also pins every copy beneath it, which the cache cannot count. |
| Keep the bulk, and fetch the head again | The operations stay unbounded, and a tiny value gains nothing |
| Let the inner proxies hold the outer one, with no weight | Releases to two homes can pass each other, which gives a false zero |
| **Keep an image with no weights, and borrow a seed when it is read again** | Chosen. It costs no message but the release that was due anyway. |

The catch was a relay, which had no weight of its own, so nothing made the home wait for its seed. Now each child leaves its own seed in the relay's window as weight. `models/husk.pml` finds the early free without that.
Husks for all tiny values changed nothing in the simulator (1.43 s against 1.41 for the H-LU), and would cost each link of a list an allocation. So a value under 4 KiB gets one only when it is hot.

## The cache

Each copy that was fetched again already added twice its size to the cache. So such copies now go last, and stay while half of the budget is free. That needs no more memory until they alone exceed the old limit.
48 tables of 1 MiB, each read eight times in turn with a budget of 160 MiB, now cross twice at most. Once would need a large cache from the start, and the main job's copies are mostly dead.

## Releases

No count of releases can be both constant and prompt: whoever hears of the end must hear of each return. Sending weight back to each handle's sender, or having the home ask for it by a wave, were thought through and not built.
The first keeps every sender waiting for its receivers. The second reaches every machine for a value that has two readers. So a proxy lingers longer each time, up to 4 s, and its later releases go by the tree.

**Wrong guesses.** Lingering for 4 s seemed harmless. But groups, drivers and stalls for memory all wait for a quiet job, and one seed took 46 simulated seconds for 4.7. An idle domain now lingers no longer than before.
The first cure asked whether all workers slept, which is false whenever one of them does the housekeeping. Going by the tree from the third release, and not the fourth, raised the hinted job's peak from 168 to 175 MB.
Lingering for 4 s the third time, and not the fourth, raised it to 191. That was in 4cce6fd7, since the peak was measured only before the last change of the times. It is now 170, and 169 for a second seed.

## Who is served directly

A child of the home used to take a direct place, or be turned away only to come straight back. Now it does neither, and the rule for urgent readers is gone.
Simulated on 32 `virtual` machines, with 32,768 unknowns:

| | Copies at most | Hinted, s | Relayed | No hints, s | Relayed |
|---|---|---|---|---|---|
| Before | 24 | 1.44 | 3,344 | 2.78 | 44,281 |
| No rule for urgent readers | 16 | 1.41 | 4,281 | 2.80 | 46,034 |
| **And children are never turned away** | 16 | 1.41 | 538 | 2.65 | 21,687 |
| And 4 children with 12 others; 2 with 14 | 16 | 1.40; 1.42 | 216; 206 | 2.67; 2.66 | 7,193; 5,175 |
| 8 children with 16 others | 24 | 1.39 | 32 | 2.56 | 135 |

At 131,072 unknowns the hinted job took 5.55 s before and 5.58 after, and its peak was 167 and 168 MB. The case of 40,000 readers now sends 16 copies, and its home serves 78 and 83 operations.

Sending wide handles to the tree first, as in a large cluster, gained 4% for the H-LU without hints and for `clustering`, and 20% for one seed of `endgames`. It cost `fronts` 6% and the hinted job 5% more memory, so it was left out.

With 1,000 values that hold futures, each read in six rounds on 20 stand-ins, nothing leaked and the answer was right, also with two nodes killed. A home sent at most 24 copies and served 102 operations.

## Idle nodes on a crowded host

A profile of the broadcast to 188 nodes on 4 cores showed over half of the cores in use while every node was idle. Half of that was the sampler, which had begun to wake each node every 4 ms, and the rest was timers.
The sampler now starts with a stride that grows with the domains, and a lingering proxy wakes its domain only when it is due.
On a quiet host of 32 cores, the broadcast to 1,500 nodes then took 72, 72 and 78 ms, in turn with 103, 70 and 72 for ddf6ddce, which had no sampler. The plain one took 21. So the aim of twice is still **missed**, at 3.4 times.

## The bound by construction

On real `tidewell` a home still sent 18 copies and served 161 operations. Reading the code gave four ways past the count:

| Escape | Now |
|---|---|
| A child of the home was never turned away, and its copy left the cache like any other. Only its second copy stayed, and only if a table of hashes remembered the first. That allowed 24. | A copy that comes by the tree is anchored from the first |
| A tiny copy was not remembered at all | The same |
| A reader that found a relay's window taken by another value went to that relay's parent. With 1,500 values awaited at once, the simulator's home sent over 16. | It tries each sibling of the relay first. Relays have copies to spare, and homes have none. |
| A subscriber's copy came on top | It has a place of its own |

Urgent readers and fetching ahead use the same attach, so they add nothing. A restore begins a new attempt, with new counts.

Anchoring alone would keep every dead broadcast until half of the budget was used. So the notice that was turned down above is now sent, but only to anchored domains.
Each says that it is one in the release that it sends up the tree anyway, which always precedes the freeing. So a value with few readers pays nothing, and a hot one leaves the caches sooner than before.

Children now use up direct places like anyone else, which had raised the relayed copies eightfold. The row with 4 children and 12 others had shown the cure, and clusters of up to 64 now have that tree.
Up to 17 domains still have no relays, since 16 readers of one round would pay two more trips. Their bound is two copies for each domain.

**Operations cannot have such a bound,** for the reason under Releases. An anchored domain is turned away once and not again, and its releases go by the tree from the first.

## Still open

A relay with no room sends its children to its parent, and an evicted copy is sent again. So under a tight budget there is no bound.

If a value's window is taken at every child of its home, its readers go to the home too. That needs some thousands of hot values awaited at once: 6,000 show it on 24 simulated machines.
No other domain can stand in, since two relays could then wait for each other.

## A false alarm

A real `tidewell` that was recorded as e4e24fa7 had a home send 20 copies and serve 157 operations. **The wrong guess** was a victim's loans to thieves.
The simulator's H-LU, with hints at 262,144 unknowns and without at 65,536, has no home that serves over four readers by the tree.

That build almost certainly lacked the bound. Its commit was rebased onto b758fa62 three minutes after it was written, and the run took the later name. On 32 stand-ins with 16,384 unknowns, in turn:

| | Copies | Operations |
|---|---|---|
| a7f3cc42, just before the bound | 19, 20, 20 | 101, 102, 102 |
| With the bound | 15, 15, 15 | 83, 89, 81 |

On real machines those two sent 18 and 15, and [`tidewell` keeps both bounds](../main-job/last-figures-on-32-machines.md#the-main-job).
