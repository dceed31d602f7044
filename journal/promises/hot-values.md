# When a reader goes by the overlay

## The problem

Turning readers away keeps a home's copies at 16, but each still costs it an attach. To bound those, readers must go to
the overlay first, and that costs an ordinary value extra hops and copies on relays that never read it.

## Options

1. **Always** (experiments/overlay-always.patch).
2. **After 16 destinations**, and for every handle inside such a value. This was the first design. No sender in a spawn
   tree sees 16, and in the simulator the home then served 1,382 attaches.
3. **After 7 steps**, where a holder's k-th destination is k steps on. Chosen: it bounds direct attaches at 63 for any
   way of spreading, with one byte in a handle.

All runs are over TCP, with one worker a node, on a 32-core host at a load average of 120 to 360. The times say little,
and stealing makes the counts vary by tens of percent. Each H-LU figure is one run.

| | Always | 16 destinations | 7 steps |
|---|---|---|---|
| `medium`, 72 nodes, side by side: copies relayed | 3.83 million | | 1.15 million |
| Network, MiB | 72,834 | | 60,914 |
| CPU, s | 2,154 | | 2,086 |
| Time, s | 1,229 | | 1,208 |
| `small`, 100 nodes: copies relayed | 203,226 | 79,161 | 53,246 |
| Network, MiB | 3,708 | 4,055 | 3,569 |
| 8 `tiny` systems, 100 nodes: copies relayed | | 31,578 | 27,827 |
| Zipf, 100 nodes: copies relayed | 5,442 | | 445 |
| Network, MiB | 111 | | 67 |
| Values with 1 to 4 readers, median ms, two runs | 0.86, 0.83 | | 0.33, 0.48 |

Other thresholds on `small` relayed 84,802 copies (6 steps), 33,675 (10) and 36,781 (16). So about 35,000 come from
values with more than eight readers, and 7 steps sends some 20,000 more through relays. Ten steps would allow 511 direct
attaches.

## What fell short

- A tree of spawns on 1,500 nodes cost the home 135 and 144 operations, against 128. Attaches and copies account for 87.
  The rest are releases, presumably repeated as readers came and went over 4 and 12 s.
- On `medium`, one promise cost its home 807 operations and 37 copies. Its readers come for minutes, and cached copies are
  dropped in between.
- The last reader woke after about 10 times the plain broadcast, with or without checkpoints. Most of that was
  [touching fresh memory](../main-job/latency-across-machines.md).
  Fresh pages are a small part: given them, the plain program took 50 ms and not 35. A trace of one leaf shows two threads
  waking several times where the plain program has one, and a socket takes only 64 KiB of unsent bytes at a time.

## The stress test

It steers by two counters in each seat, which add one store to an attach that finds no value. Over TCP, rounds of 256
promises slowed from 10 to about 100 µs a wait when the host was loaded, so that job was dropped uncounted at about 15
million waits and TCP was run again with rounds of 4,096. The runs between threads and over shared memory used the runtime
from before the budget was rewritten.

## On 1,500 nodes of one host

The aim is three times a plain broadcast of 256 KiB. On a quiet host of 32 cores, 9e53c13b **missed** it. In three turns the plain program took 23, 23 and 20 ms, early readers 102, 97 and 97, and late ones 237, 188 and 235.
With no checkpoints, early readers took 108, 98 and 110.

**Roofline.** Each core has 47 nodes, so the time is CPU: 21 µs a node is 1 ms. The plain broadcast is then 450 µs a node. The cipher adds 140, at [0.53 ns a byte](../transport/transport-encryption.md), and waking a worker for five reads about 50.
That is 30 ms, or 1.4 times the plain one. Late readers also wait for one thread to spawn 4,500 tasks and send 1,500 packets, at 0.45 and 7.5 µs each, which makes 43 ms, or twice. So the aim is within the hardware's reach.

**Profile.** These are µs of CPU a node during the timed broadcast, from one run each of 375 nodes on 8 cores of a busy host. The window was found from the cipher's samples, to within 50 ms.
The first run met the heaviest load, which made its window longer and probably its pages dearer, so the rows overstate the gain.

| | Fresh pages | TLS | TCP | Sleeps and wakes | Our code | Keepers | The rest | All |
|---|---|---|---|---|---|---|---|---|
| 9e53c13b, early readers | 2,280 | 180 | 240 | 220 | 460 | 40 | 370 | 3,790 |
| With the lull, early | 0 | 230 | 150 | 110 | 200 | 40 | 160 | 890 |
| With the lull, late | 140 | 230 | 250 | 220 | 420 | 230 | 270 | 1,760 |

We had blamed the cipher. But the largest cost was the prefaulter, which had once been [the cure](../main-job/latency-across-machines.md#the-same-fault-twice-more). The second value used up half of its lead, so every node started a thread, and many cleared a huge page, while others still waited for a core.
A count of system calls showed the rest. A node wakes once in the plain program. Here it wakes for the value, for its worker, when that sleeps, and for the timers of its releases and acks, each time with cold caches.

| Three turns, each in shuffled order, ms | Early readers | Late |
|---|---|---|
| Plain | 29, 21, 20 | |
| 9e53c13b | 127, 112, 132 | 223, 310, 274 |
| No prefaulter | 77, 94, 101 | |
| **A crowded host prepares memory only once its heap has not grown for 100 ms** | 76, 61, 73 | 200, 192, 168 |
| And a value goes in two writes and one poll, not three and two | 86, 69, 86 | 158, 136, 171 |
| That row, and one wakeup for a value, by `SO_RCVLOWAT` | 70, 58, 77 | 215, 217, 146 |
| Or that row, and the progress thread looks in on a busy worker every 30 ms | 104, 58, 75 | |
| And its timers wait for 45 ms | 67, 61, 61 | 137, 107, 142 |
| Two writes and one poll again, for a value of 1 KiB | 30, 20, 26 | 100, 105, 80 |

The lull is kept. It moves the clearing out of the burst, and saves none of it. A heap that keeps growing takes its own faults, which with no spare core is the same CPU. A host with a core for each worker is unchanged.
The others are in [the trials' patch](../../experiments/eight-machines/README.md). Two of them seemed to gain for one kind of reader and lose for the other. Later timers gained for both, but they delay every patient message and release, for the sake of a shape that only tests use.
The last row shows that about 75 ms of the late readers' time is their tasks, and not the value.

| Three later turns, ms | Early readers | Late | Late, spawned down a tree |
|---|---|---|---|
| Plain | 20, 20, 21 | | |
| 9e53c13b | 117, 98, 107 | 223, 174, 154 | |
| **With the lull** | 69, 58, 72 | 256, 205, 144 | 104, 81, 91 |

So early readers take 2.9 to 3.4 times the plain broadcast, from 4.9 to 5.8, and late ones 7 to 13 times. Both still **miss** the aim, and the late readers' gain did not repeat.
The kept code differs from the trial in preparing a node's first room at once. The last column is the trial's, with the benchmark changed to spawn its readers down the overlay's tree.
That shows what the runtime could gain by sending a loop's tasks that way. It would still take 4 to 5 times as long, so it was not built.

## On 1,500 simulated machines

`troth-sim hot --workers 2` gives each node its own cores. These are one seed each, for 256 KiB and 8,000 readers. The plain broadcast is worked out from the model, as four levels of eight copies with no jitter, and was not run.

| Last wake, ms | Plain | Early readers | Late, spawned by a tree | Late, spawned by one loop |
|---|---|---|---|---|
| `ethernet` | about 1.4 | 1.7 | 1.9 | 8.2, **missed** |
| `virtual` | about 27 | 28 | 37 | 34 |

The miss is the loop's: one machine sends 1,500 packets of tasks, at 5 µs each. Sending placed tasks down the overlay would cure it, at three more hops for each. That was not built, since a program can spawn by a tree.

With one worker, early readers seemed to take 20 and 333 ms. A value of 1 KiB took as long. The likely cause is that the simulator charges a busy machine for all its packets when its task ends, and the producer's task lasts 2 s.

## The tree and its bounds, in 0.4.0

However many of its tasks wait for a value, a domain attaches once and is sent one copy. Nobody polls remote memory.

| Domains | The home serves | Then |
|---|---|---|
| Up to 17 | A reader for each domain, and more if there are under 8 | Each domain once more |
| 18 to 64 | Its first 11 readers | Its 4 children in the overlay, once each |
| More | Its first 7 readers | Its 8 children, once each. A reader whose handle is *wide* goes to the overlay first. |

The overlay is a fixed tree, rooted at the home. A relay attaches once for all its children, and their releases go up the same way.
A copy that came by it is *anchored*: it stays until a notice comes down the tree to say that its promise is freed. If a relay's window is taken by another value, its children ask its siblings.
Under `--transport tcp` on several machines it is a tree of machines with a tree of nodes in each, both of radix 4, so it takes a value to each machine once, and a home has 7 direct readers.

A handle counts its steps: the k-th domain that a holder sends it to is k steps further on than the holder. It is wide
at 7 steps. So at most 63 domains ask the home first if it spreads by a loop or by a tree of spawns. A value that holds it counts as one such domain,
and that value's k-th reader adds k − 1 steps. It is wide in any value that came by the tree.

A victim *lends* its copies of a stolen task's inputs of 16 KiB or more, in a relay's window, for 16 round trips and to at most 7 thieves. One that finds no value there asks as usual.

A value over 1 MiB is fetched in pieces of 256 KiB, 16 at a time. A relay offers it while it is still
arriving, and each child fetches at its own pace.

Readers may come and go for a value's whole life. While half of each budget is free, these hold:

| What | Bound | How |
|---|---|---|
| Copies that a domain sends in an attempt | 16, or twice the domains less one among 9 to 17. The simulator checks this for every seed. | The home counts its readers, and an anchored domain never asks again. A copy that holds futures is cached as a *husk*, which keeps none of them alive. |
| Releases that a domain is sent | Up to five from each domain. Then, from each child, one in 4 s, or in 0.25 s if that child is idle or passes on its own children's. | A proxy keeps its weight longer each time that it comes back, and then releases by the tree. |

So a value that was read again and again may be freed some seconds after its last reader. With less room, a copy that is evicted is sent again,
and a relay that has no room for a value sends its children to its own parent, which then serves more.
