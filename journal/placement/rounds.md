# Many small values beside a slow network

**Question.** `wait-remote` takes 3.5 µs of CPU over loopback, but 13 to 18 on 8 real machines of 8 cores, where the aim is 4. Does the rest go to packets, to wakeups, or to the worker that polls?
This host's packets and wakeups cost less, so only those machines could say.

**Roofline.** A machine has 512 values under way, and a flight takes 1 to 2 ms, so its 8 workers have work for about one core. With no packet and no wakeup, a wait would cost what its user code
does there, which was 4.0 to 4.9 µs in the best runs below, with the job's start. That is twice as much as here, probably because their cores halt between packets and come back cold. So 4 µs leaves nothing for the network.

## What the profile showed

Two sets of machines were used, with least round trips of about 1 ms. Each job is two passes of 4.1 million waits, and the second is timed. The seconds are of both, and the network's drift is as large as their differences.

1. **Homes had moved.** Six of the first nine jobs made up to 3.4 atomics a wait and not 2.0, took 11 to 25 s and not 5 to 7, and put 5 to 17 waits in a packet. The benchmark pins its tasks, and places each promise at its setter.
   But a promise's place counted as one that a slow machine may decline, so homes went to third machines while their setters stayed. Now only a task's place starts that choice. The simulator shows the same with one slow machine.
   A program that has both pinned setters and other placed tasks can still meet it.
2. **Packets split.** One packet wakes up to eight workers. Each sends its own, spins for 20 µs, sleeps and rings the progress thread. So packets shrink until they hold 16 waits, and about a third of the CPU is polling.
3. **The watcher ran.** It was meant for programs that give priorities, but the ranks that the runtime gives counted too.

## Options

The second set, in turn, with the homes in place in every run.

| | CPU, µs a wait | Waits a packet | Seconds |
|---|---|---|---|
| e4c967f, one run | 12.1 | 15 | 5.6 |
| With [the ring of wakes](../tasks/wakes-between-workers.md) | 13.4, 11.9, 11.8 | 16 | 8.9, 4.9, 4.6 |
| And no watcher | 11.5, 10.5, 10.3 | 17 | 7.7, 6.2, 4.7 |
| And reading on a beat of a quarter of a round trip | 6.9, 6.7, 7.0 | 85 | 6.4, 7.6, 7.1 |
| Or of half | 6.5, 6.0, 5.6 | 144 to 166 | 8.1, 8.4, 6.0 |
| **Or in rounds:** that beat, but at once when all workers sleep | 6.4, 6.2, 6.2 | 119 to 125 | 6.7, 6.5, 5.1 |

On the first set the beat of half a round trip took 4.9 µs, and one of a whole trip 5.5, in one run each. The aim is **missed**: about 1.8 µs is still the kernel's, for wakeups and packets.

- **A beat buys CPU with time.** Over an emulated link of 2 ms it made the job 60% longer, since a value that just misses one beat waits for the next. A round adds no wait to an idle machine.
- **The first rounds waited for every worker.** In the simulator, one long task on each machine then made 50 flights take 138 ms, where a few values with no rounds take 63. A round now waits only for as many as slept before it, which gave 64 ms and as few packets. That form has not run on real machines.
- **A beat on a fast network lost,** although idle spinning is a sixth of the CPU there. On 4 × 2 over loopback it took 3.9 µs at 100 µs and 3.5 at 300, against 2.9, and twice as long.

Rounds need 128 notices of under 1 KiB in a round trip, and a program that gives no priorities. So the H-LU never has them. `experiments/remote-wait.patch` has the beats.
