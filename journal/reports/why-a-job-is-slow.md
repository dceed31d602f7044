# Saying why a job is slow

## The problem

The report split time into tasks, network and idle, and then guessed what more machines would do. Users who followed it were misled:

- At 71% idle beside 17,000 queued tasks, it asked for larger tasks.
- It told the H-LU with no hints that more machines would not help, and also that they probably would, where it took twice one machine's time.
- It said "place tasks near their inputs", but not which. That cost one user seven tries.
- Loops went by `Halving::run`.

## Dividing idleness

Whether an idle worker stands beside a queue is a fact about two machines at one time.

| Option | Outcome |
|---|---|
| Each machine's shares of time idle and with a queue, multiplied | Not built. Rounds that are half serial would read as half of the idleness beside a queue, where it is none. `judgement_test` has this case. |
| A wave that asks everyone | Not built. It is answered between tasks, so it is biased, and it adds packets to what it measures. |
| Counting refused steals | Not built. It ties the report to one stealer. |
| **Looks at the same wall-clock ticks, added up at the end** | Chosen. It needs no message and nothing on the task path. The listener looks every 4 ms at first, and halves that rate after every 48 looks, or from 34 ms on each time that it has 512. With 512 throughout, an idle node woke 280 times a second in a job's first 2 s. A first tick of 17 ms left a job of 0.2 s too few looks. So did dropping half of every 64, on a busy host, and asking for 12 in place of 25 would have let a true share of 5% draw advice one time in eight. The early looks are now kept, and each counts for the time that it stands for. |

With nothing queued, an idle worker waits for the critical path or for a value. A greedy schedule with free messages has such moments for at most the path's length, so the rest is put down to values.
That replaced a count of half a round trip for each arrival, which charged a trickle of messages with a serial program's whole idleness.
Its weakness is that the path is timed by the clock. A worker that loses its core lengthens it, and the path then takes blame from the network.

The runtime's share is exact: a worker's time between two searches, less its tasks' time. It uses clock readings that were taken anyway.

## Bytes

They are counted where they land, against the parcel's maker, and a mark on the parcel gives them to its first reader.
Counting at the sender would miss what agents serve. Counting each read of a remote input would count one copy many times.
Handles are left out, which matters for tiny tasks: `catalogue` shows 7 MB of its 195.

`troth-bench empty` on one worker, in five alternating runs on a busy host: 198, 214, 203, 193 and 184 ns before, and 167, 200, 188, 189 and 183 after. The difference is noise.

## Does following the advice help?

`tests/cluster/debugging/slow.cpp` has a program for each piece. Seconds of three alternating runs, on 4 × 1 stand-ins of a busy host:

| Case | Advice | Before | Cured |
|---|---|---|---|
| `chain 1000` | Split `survey` | 1.00, 1.02, 1.04 | 0.50, 0.45, 0.50 |
| `pinned 1000` | Drop `.pinned` | 1.10, 1.05, 1.07 | 0.50, 0.49, 0.44 |
| `crowded 2000` | Spread evenly with `.place` | 1.16, 1.29, 1.10 | 0.76, 0.93, 0.79 |
| `packets 2000` | Keep neighbours together | 1.97, 1.65, 1.27 | 0.56, 0.79, 0.68 |
| `values 1000` | One place for `make` and `use` | 1.36, 1.28, 0.89 | 0.28, 0.36, 0.31 |
| `arguments 1000` | Let a task make what only it needs | 1.06, 1.41, 1.41 | 0.66, 0.55, 0.73 |
| `copies 2000` | Pass a future | 1.72, 2.20, 1.84 | 0.51, 0.56, 0.50 |
| `tiny 500` | Larger tasks | 1.02, 1.19, 1.17 | 0.22, 0.23, 0.19 |
| `kernel 1200` | Less fresh memory | 2.52, 2.79, 2.61 | 0.43, 0.40, 0.37 |
| `memory 200`, on 1 × 4 | 1 GiB for 100 MiB | 1.99, 1.92, 1.89 | 0.66, 0.59, 0.55 |
| `threads 1000` | One thread a task | 1.53, 1.51, 1.45 | 1.22, 1.34, 1.08 |

Three pieces are less well shown. `threads` earned only the advice on the kernel, on one worker, since the host had no core to spare. Sleeping tasks have a remark and no cure.
And no program here leaves unpinned tasks queued by itself: a draft that taught the stealer a false duration lost only 9%.

The twelve large programs, at `--work 6` on 4 × 1 (2 for the trees), had 44 to 92% in tasks. Three were called busy, and five had no cause of 15%.
`rivers`, `catalogue` and `treaps` were told of small packets, and `traffic` of its started coroutines.
The H-LU with no hints, at 32,768 unknowns, had 14 to 17% in the runtime, and at 17% was told to give `update_panel` a place. None of this has run on real machines.

## Wrong guesses

- **Pinned tasks lie in their own queue.** Not on a machine of one node, so they were told to spread. A look now reads one task of each queue, which also names it.
- **Idleness beside a queue is the queue's fault.** With 1.6 GB of arguments on their way, 56% read so. Queued, held and travelling tasks now share the idle workers.
- **A copy costs 0.3 ns a byte.** A job that copied a `std::map` for three quarters of its time got no advice. It is now 1 ns, plus the runtime's time for the bytes that crossed.
  Timing the decoding would be exact, but is on the task path.
- **Groups' work was whole.** One that had moved reported only its last attempt, so a busy job read 37% idle. Its work is now scaled by its restored tasks.
