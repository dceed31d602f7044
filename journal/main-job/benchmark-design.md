# What the small benchmarks measure

The aim was figures that can be set beside other runtimes' and that do not flatter Troth. The choices below were
reasoned, and the rejected forms were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a wait? | Two coroutines pass a counter back and forth, so each finds its value unset. | A reader task for each value adds a spawn to every wait. One task with a vector of futures wakes once for hundreds of them. |
| Who builds the stencil? | Each cell, from futures that its neighbours publish at run time. | One task spawning 16 tasks a step would be the bottleneck at the few µs in question. Putting the next future inside each value adds an attach, and so a network trip, to every step. |
| What is CPU time? | The sum of each node's process clock. | Wall time times cores leaves out the agents. |
| How many cores? | Counted, by offering short sleeps until no new thread takes one. | An option could disagree with the cluster, and silently scale every efficiency. |
| When does `hot` end? | At the last read, by the host's clock. | Timing until node 0 has heard from everyone adds a gather. That is still used across hosts. |

`empty` divides by every spawn, three for each inner call of fib, because each is a whole task with a result. oneTBB's
fib spawns one, so equal figures mean that its run is three times shorter. docs/performance.md says so.

StarPU's ranks first shared one `STARPU_HOME`, and one of the first two runs aborted while reading a calibration file that
another rank was writing. Each now has its own.
