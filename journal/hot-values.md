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
  [touching fresh memory](latency-across-machines.md).
  Fresh pages are a small part: given them, the plain program took 50 ms and not 35. A trace of one leaf shows two threads
  waking several times where the plain program has one, and a socket takes only 64 KiB of unsent bytes at a time.

## The stress test

It steers by two counters in each seat, which add one store to an attach that finds no value. Over TCP, rounds of 256
promises slowed from 10 to about 100 µs a wait when the host was loaded, so that job was dropped uncounted at about 15
million waits and TCP was run again with rounds of 4,096. The runs between threads and over shared memory used the runtime
from before the budget was rewritten.

## On 1,500 simulated machines

On one host, 1,500 nodes share 32 cores, and the cipher alone [costs as much as](scale-and-segments/remote-wait.md#a-hot-value-on-1500-nodes-of-one-host) the whole plain broadcast. So the aim of three times is **missed** there, and was not run again.
`troth-sim hot --workers 2` gives each its own cores. These are one seed each, for 256 KiB and 8,000 readers. The plain broadcast is worked out from the model, as four levels of eight copies with no jitter, and was not run.

| Last wake, ms | Plain | Early readers | Late, spawned by a tree | Late, spawned by one loop |
|---|---|---|---|---|
| `ethernet` | about 1.4 | 1.7 | 1.9 | 8.2, **missed** |
| `virtual` | about 27 | 28 | 37 | 34 |

The miss is the loop's: one machine sends 1,500 packets of tasks, at 5 µs each. Sending placed tasks down the overlay would cure it, at three more hops for each. That was not built, since a program can spawn by a tree.

With one worker, early readers seemed to take 20 and 333 ms. A value of 1 KiB took as long. The likely cause is that the simulator charges a busy machine for all its packets when its task ends, and the producer's task lasts 2 s.
