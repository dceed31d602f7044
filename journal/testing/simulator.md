# The simulator, and what it found

## The problem

The runtime had only ever run as one domain. Its protocols between domains and its checkpoint cut can fail in orders
that real runs meet once in millions, and that cannot be replayed when they do.

## Design

**Fibers, not whole tasks as events.** If a task is one event, no epoch can change in the middle of it, and those are
the cases that the cut has to get right. So each thread is a `ucontext` fiber. Boost.Context would switch faster, but it
unwinds a fiber that is destroyed, and the runtime's `catch (...)` around user code would swallow that. This was
reasoned, not tried. A killed attempt simply leaks, and each seed has its own process.

**Preemption at atomics.** The first version switched threads only where a task spent time. It ran 13,000 seeds after
its first finding and saw nothing more, but it could not see a race inside a domain at all. Hooks in the runtime would
cover only the races that someone had thought of. ThreadSanitizer's instrumentation with our own library behind it also
calls out on every plain access under GCC (reasoned). What shipped redefines the compiler's `__atomic` builtins in a
second build of the same sources. A seed enables a share of the places, and each rests after it fires, so that a
scan's many loads do not take every preemption. The price is compiling the runtime twice. My first two attempts hung:
a spin lock, and then a searching worker, spun without letting simulated time pass.

**Ballast as well as small budgets.** With a small budget, "out of memory" may be the right answer, which hides faults.
So some runs keep a large budget and fill it with an untouched block. Those must finish.

**Its own random programs.** Those of `tests/api` have no errors, no task count, no time and no expected value for
each read.

## Faults found in the runtime

| Fault | Found by | Fix |
|---|---|---|
| After a restore moved the result's home, domain 0 evicted its copy and reported a deadlock of no tasks. | 3 of the first 2,000 seeds with faults | The result is never evicted. |
| Hundreds of ready tasks whose inputs had been evicted all fetched them again at once: 72 MiB under a budget of 24. | A named test, written after reading the code | The budget's rewrite, which was already under way. |
| A hot value whose readers were spawned by a tree made its home serve 1,382 messages. | `hot --fan-out 4` | Handles carry how far they have spread: 70. |
| Checkpoints back to back hid a stall for memory from every idle wave, and the job hung. | 1 of 4,000 seeds | The supervisor puts off the next checkpoint. |
| A task could catch another's out-of-memory error and compute a value from it. That the value could then reach a checkpoint is reasoned, not seen. | 9 of 40,279 seeds | The task stops instead of throwing. |
| A woken worker slept again before its preempted waker had counted it off, so a busy domain looked idle and the job failed with a false deadlock. | 1 of 40,279 seeds, and only with preemption | Idleness is read from the workers' states. |
| The agent stopped ticking when a worker seemed asleep, and that worker then found a task and blocked for memory. Nothing woke the agent; a real one would have slept for up to 10 s (reasoned). | One seed of the test suite | A worker that blocks wakes the agent. |

I first blamed the false deadlock on the new budget. A trace showed one domain and no held task.

A seed names a run only for one executable, since any change moves the preemption points. The seeds that failed are
kept, but the real regression tests are named scenarios, with plants that undo the fixes.

Two of those tests first passed with their plants. An evicted result was fetched again and again until memory eased, so the test now counts
its copies. The sleeping agent was woken by stray releases, so the worker must stay preempted for longer than those linger; 5 seeds in 1,000 then
found it. More places of preemption found it less often, not more.

## The long sweep

`troth-sim random --seeds 100000 --jobs 7` took under seven minutes on a loaded machine: 984 million steps, 116,603
ended attempts (20,951 in a restore), 322,503 commits and 116,882 evictions. 6,921 runs with small budgets ran out of memory.
One seed failed, 39799, and the fault was the simulator's: repeated ballast had fragmented its heap. The sweep came
before the wider marks below and before the last fix above, which it did not find.

## What the plants showed

The first planted fault in the cut, an await that keeps its old epoch, passed the test named after it and the random
programs. A deterministic task that runs twice gives the same value, so a cut that has a value without its cause is
invisible. Only six steps of each program had been marked with their run. Now every plain step is, and the named tests
compare a clock reading with its copy.

One plant was never caught: a relay that evicts a value while the agent still has to send it on. From the code, that
needs the relay to be the setter too, and to be preempted inside the set while memory is short. `promise.pml` finds it,
so it is planted there and not among the patches.

## The models

Random 64-bit weights cannot be searched. Each holder instead splits off its own power of 8, and takes a new one after it
gives its weight away, so that sums cancel exactly when random ones would. The models found no fault in the design.

## The sizes of the SPIN models

These are the states that each search reached when it was last counted.

| Model | States |
|---|---|
| `promise/models/attach.pml` | 15,431,079 |
| `promise/models/cell.pml` | 3,897,798 |
| `promise/models/nested.pml` | 250,525 |
| `promise/models/relay.pml` | 1,562,121 |
| `task/models/wakes.pml` | 125,727 |
| `task/models/steal.pml` | 5,364,045 |
| `checkpoint/models/epoch.pml` | 9,526,949 |
| `checkpoint/models/cut.pml` | 764,722 |

## Simulating the main job

| `--cluster` | The network | Basis |
|---|---|---|
| `virtual` | About 1.6 ms one way, and 130 to 500 MB/s between two machines | Fitted to virtual machines |
| `noisy` | The same, with stalls that take 7% of a machine's time, and 40% for a few | Fitted to round trips beside the job |
| `shared` | 100 MB/s, and shorter stalls that hold tasks up too | Fitted to 32 machines' lateness |
| `tunnelled` | As `shared`, but all of a machine's packets take one queue | Fitted to the job's messages on 32 machines |
| `contended` | As `tunnelled`, with stalls of 10 ms that take 8% to 60% of the time | Fitted to 24 machines on busy hosts |
| `ethernet` | 30 µs, 3 GB/s | Assumed |
| `rdma` | 2 µs, 12.5 GB/s | Assumed |

`--help` lists the options that change single figures. `--checkpoints --lose-at-us T` kills a machine at that time, `--lost N` kills N, `--losses N` repeats it, and `--replaced` brings in empty ones.
It prints `simulated_us` and `bound_us`, and after a loss `tasks_rerun` and `salvaged_parts`. `work_us` covers every attempt, and `network_bytes` only the last.

**Its times are no measurements.** It leaves out starting processes, connecting, detecting a loss, copying checkpoints and storing the result.
[Against real runs](../main-job/earlier-figures.md#the-simulator-against-real-machines-010-and-020), `virtual` in versions 0.1.0 and 0.2.0 was usually up to 25% too quick, and sometimes twice too quick.
