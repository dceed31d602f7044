# A coroutine keeps its worker

**Problem.** At 4e8ca06 a coroutine moved between workers unless a search of its frames found the address of a `thread_local` variable. A span of a `thread_local`
vector points at the heap, so the search missed it, and sums were wrong in 27 runs of 80 with no fault. No search can be complete, and the program cannot
take care by itself, since Clang 16 hoists such addresses. So a started coroutine now stays, the search is gone, and the hint `any_worker` opts out.

## Spreading the starts

Four workers on four cores of an EPYC virtual machine that was shared, with a load average near 40 on 32 cores. Medians of three alternating runs; single runs differ by up to twice.
`walkers`, `pagerank` and `islands` had `--work 2`. "Peers" is the first form of the chosen rule.

| Option | `walkers`: 4, 8 and 64, s | `coroutine`, ns | `wait-local`, ns | `pagerank`, s | `islands`, s |
|---|---|---|---|---|---|
| 4e8ca06: they move | 1.34, 1.25, 0.95 | 307 | 283 | 0.93 | 0.95 |
| They stay, and starts are only stolen | 2.12, 2.08, 1.97 | 277 | 311 | 1.07 | 0.70 |
| Each start goes to the worker that has the fewest | 1.54, 1.21, 0.90 | 758 | 1,143 | 1.12 | 0.85 |
| Peers: only a start that follows a waiting sibling, or a childless coroutine | 1.21, 1.05, 0.72 | 293 | 888 | 0.75 | 0.89 |

- **Only stealing** is the one-line change. One worker started every walker before the others woke, and did all of the work.
- **Always dealing** counts a recursion's ancestors, so `fib` changes workers at most levels.
- **Peers** put the two ends of each rally of `wait-local` on different cores. A wrong guess: we had expected only recursions to suffer. So a function whose coroutine has just
  ended within 0.5 ms is not dealt. That alone took `wait-local` to 280 ns, against 341 for 4e8ca06 in the same minutes.
  Its first form kept a deadline that began at 0, and the simulator's seeds that start just before the clock wraps split twelve starts 3, 6 and 3.

The finished rule was timed again in the same way, at a load average near 50:

| | `walkers`: 4, 8 and 64, s | `coroutine`, ns | `wait-local`, ns | `pagerank`, s | `islands`, s |
|---|---|---|---|---|---|
| 4e8ca06 | 1.35, 0.98, 1.10 | 303 | 285 | 0.66 | 0.69 |
| Chosen | 1.33, 1.39, 1.11 | 287 | 300 (one run took 691) | 0.75 | 0.87 |

Eight walkers with `--any-worker` took 1.24 s, so the noise is as large as these differences, and the cost for a few uneven coroutines is known only to lie between none and about 40%.
On four simulated workers with `--work 6`, which has no noise, `islands` took 1.987 s against 1.988, and `pagerank` 1.998 against 1.995.

The two that lost are in `experiments/dealing-coroutines.patch`.

A dealt start must not wait for ever behind a long task, so an idle worker takes it after 10 ms. No patience is right for all: less loses the spread beside tasks of a few
milliseconds, and more delays the start. Other values were not timed.

## What else followed

| Trouble | How we knew | Answer |
|---|---|---|
| The root's worker took a task of 2 s while two others slept | `Stall.CreditComesBackAfterOneLargeValue` failed | A long or untimed task goes to an idle worker that has fewer coroutines |
| A chain of successors never let its worker's coroutine run, and no thief could help | Reasoned, then `Residents.AChainOfTasks...` | Ready coroutines go first, oldest first |
| A blocked loop counted as starved by any ready coroutine, and so would take the room of consumers elsewhere | Reasoned, not run | Only a task that has taken little goes on by itself. The stall breaker ranks a loop just after the consumers. |
| A coroutine's loop never suspended, since what it awaited was set | `readers awaiting` ran out of memory without it | It gives way while memory is short |

## The loop of 1,000 promises

`tests/programs/budget/readers.cpp`, with 64 MiB. Runs that ended, of three on two workers and three on four:

| The loop runs | 4e8ca06 | Now | With the hint |
|---|---|---|---|
| In the readers' parent, at once | 6 | 6 | 6 |
| In a child, at once | 6 | 6 | 6 |
| After all have started, and it awaits in each round | 6 | 6 | 6 |
| After all have started | 6 | **0**, and the error names the hint | 6 |

A worker takes what was dealt to it after its own newest spawn, so that it runs the child before it has readers. That is a race, which a thief can win. For the last row these were weighed, and none was built:

| Way | Why not |
|---|---|
| Run the readers inside the loop's allocation, or move them when the job would fail | It turns an error into a wrong answer; see [one-worker-loop](../bugs/one-worker-loop.md) |
| Replay a reader on another worker | Its old frame still holds the value, and only the blocked thread may destroy that |
| Start no reader on the worker of a task that holds many promises | Every master with many channels would lose a worker, half of a node of two, though its values are small |
| Move values to the disk | The real cure, for this and for a node of one worker |

A lock that is held across an await can now hang a job that had enough workers to get by. With a `std::mutex` that was undefined already, since another thread unlocked it.

## The rules in 0.4.0

A coroutine [keeps the worker that starts it](../../docs/programs/api.md), so the workers of a node share out the starts.

| Rule | What happens |
|---|---|
| Deal | A worker whose newest coroutine is still waiting, and is a sibling of the next or has spawned nothing, gives that next one to the worker that has the fewest. A function whose coroutine has just ended within 0.5 ms is left to stealing. |
| Step aside | A worker that has coroutines gives a task of 1 ms or more, or of a function that has not been timed, to an idle worker that has fewer. |
| Take back | What was given to a worker that is held for memory, or stays busy for 10 ms more, goes to any idle one. |
| Resume | A worker's ready coroutines take turns, before its other tasks of equal priority. They go before more urgent tasks too while another worker is idle. |

Starts are balanced by number, and not by work. Coroutines that start while the other workers are in long tasks all stay on the free ones.
For a few long, uneven coroutines, give the hint `any_worker`, or let them spawn their work as plain tasks. `troth-bench walkers` shows the difference.
