# Balancing without hints, and around a slow machine

## The problem

With no hints a task started where it was spawned, and only stealing moved it. On 8 stand-in machines `medium --no-hints`
stole 1.1 million tasks and moved 52 GB, against 21 GB with hints. On a simulated slow network it was four times slower than
with hints.

The H-LU's unfolding tasks run as soon as they are ready, so they are never in a queue when a thief looks. All the promises were
therefore made on one machine, and thieves could only take kernels, whose inputs came from that machine and whose results went back.
A plain recursion does not show this, because its oldest waiting task is half of its work.

## The comparison

`troth-hlu-sim --cluster virtual --machines 8 --workers 4 -- --unknowns 65536`, with the variables of
[experiments/balancing](../../experiments/balancing/README.md). The bound is 4.0 s. These are simulated times, one run each.
The machines differ by up to 40% anyway, and in the second column the last one is halved as well.

| Policy | Seconds | One machine at half speed | GB moved |
|---|---|---|---|
| No hints: plain random stealing | 15.6 | 16.3 | 8.9 |
| No hints: stealing only what is worth moving, as before | 35.3 | 36.2 | 3.5 |
| No hints: scattering families alone | 10.5 | 15.7 | 7.6 |
| No hints: scattering and stealing, with no order | 15.4 | | 7.1 |
| **No hints: scattering, stealing and sequential order** | **9.2** | **9.9** | 7.5 |
| Hints alone | 8.5 | 16.0 | 3.9 |
| Hints and plain random stealing | 8.3 | 14.3 | 6.2 |
| Hints and stealing what is worth moving | 8.3 | 14.7 | 4.4 |
| Hints and declining places | 8.6 | 9.8 | 3.9 |
| **Hints, declining and stealing** | **8.4** | **9.5** | 4.4 |

- **Stealing cannot rescue placed work from a slow machine.** Sending a kernel's inputs costs the victim about as much as running it.
  The data has to move once and stay, so the slow machine gives up whole places. That costs 1% when no machine is very slow.
- **Stealing does rescue unplaced work,** now that a task is priced by its family. A stolen unfolding task takes its descendants
  along. No machine ever declined a place in those runs, because none was busier than the rest.
- **Careful stealing was far worse than careless stealing** when it was the only policy. It refused nearly every kernel.

## What did not help

All but the last were tried on a prototype with a kinder network, where the chosen policy took 7.9 s and hints 5.9 s.

| Change | Seconds |
|---|---|
| Newest first, as on one machine | 9.6 |
| Oldest first; longest chain of work behind it first; shortest first | 9.5; 9.9; 9.4 |
| Families of at least 3; 8; 200 ms, in place of 20 | 7.7; 7.8; 9.1 |
| The less loaded of two machines, in place of one drawn from the name | 8.1 |
| Every task to the home of most of its inputs, with a penalty for load; without | 8.7 to 8.9; 9.1 |
| A large family to the home of its last input (9.2 s in the table above) | 9.8 |

The starting guess was that running each task near its input bytes would be the cure. It moves up to 17% fewer bytes and is slower,
because work then follows data and data follows work, onto too few machines. What survives of it is narrow: one reader follows a value
whose producer its own machine placed. That changes nothing for the H-LU, and keeps a chain of large values from crossing the network.

The load of peers was also expected to matter. A family's work arrives long after it is sent, so today's load says little about it.

Tasks with under 30 µs in their family keep priority 0, so that they stay in the cheaper queue. At first their children lost the order
too, and since estimates start low, whole subtrees did: 5.9 s against 4.65 at 32,768 unknowns. Such a task now carries its rank unused.

## The cost for brief tasks

The first version made `fib 32` slower on two machines than on one: 0.63 s against 0.45. All workers kept writing the shared estimates, and
ranks made each read the clock after every task. Sampling only the small families rarely was worse still, at 3.3 times the CPU of one machine:
their estimates froze just under the threshold, and each level above doubled that. A family is now sampled less the more often it is seen,
whatever its size. On a loaded host two machines still used 1.6 to 1.8 times the CPU of one. The largest item was the clock that a networked
worker reads after each task.

## Many small systems

A stolen task's placed children used to go straight back to its team's machine. A team within one machine now moves with its first task.
For 32 systems of 4,096 unknowns on 8 simulated machines of one core, the last 1.5 times slower, that gave 22.9 s against 28.9, and 32.2 with no
stealing. A system that has begun still gives up only single kernels.

## What is left

- On 32 simulated machines of 8 cores, no hints take twice the hinted time. At 16,384 unknowns 42% of the last chain is readers fetching values
  that were set before they were spawned, and 40% is values in flight. Grains of 1 to 25 round trips, more moves and no stealing all gave 3.2 to 3.4 s at
  32,768 unknowns, against 1.6 s with hints. The next thing to try is to fetch the futures inside a task's arguments when it arrives.
- Without hints the H-LU moves 1.7 to 2.6 times the bytes, because a family fetches the factors that it applies. The hints send the thin matrix to
  the factor. Sending each spawning task to its inputs did not reproduce that.
- A loop that spawns a whole graph of plain tasks is spread only by stealing, and all of its results live on the spawner's machine.
  Its kinds have not been timed when it is spawned, and scattering them blindly would slow a graph of tiny tasks badly. That is reasoned, not measured.
  The cure would be to move a promise's home with a stolen task.
- Speed is judged by the mean time of a task. A machine that is given longer tasks than the others looks slow, and declines places if it is also the busiest.

## The rules in 0.4.0

A task's **family** is the task and all that descend from it. Each machine learns the mean work of a family, for each task function
and depth of spawning. A move's **cost** is its messages and bytes: the arguments, the inputs, and the values behind futures that the task
passes on. A value that many tasks hold is charged to them together.

| Rule | What happens |
|---|---|
| Steal | A machine whose queues run low asks its log2(machines) neighbours for an even share, of 256 KiB at first. A task goes if the thief would finish it sooner, by its measured speed and link, and its work is twice the cost. A task counts as more work the longer it waits, or if its function spawns nothing, the longer no task ends. Urgent tasks also go to machines that run later ones. Placed tasks wait four times as long. If round trips are over 300 µs, and its machine is usually under half busy and fully so for under 20 of them, a task that waited for an input or holds a promise goes only if it would wait ten, or forty if the thief rests. Large inputs come from the victim's copies. A team of one machine moves with its first task. |
| Follow | The tasks that one task spawns form **chains**: each continues one input that no sibling has continued, and runs where that is made. One under 30 µs goes only where all its inputs are. |
| Deal | After 16 spawns, a chain that waits is dealt a machine, in runs of neighbours, if the work spawned since its last input would last a round trip here, and its work is twice the cost. So are coroutines that hold futures, and a loop that comes again. A loop waits up to 16 trips or 16 ms to time a new function. |
| Gather | Tasks of 30 µs or more whose bytes are mostly one input of 128 KiB or more meet on one machine for each such value, unless they have a copy. A walk down a structure of futures follows it. |
| Spread | A family of over six round trips, 4 ms and four times the cost goes to a machine drawn by its first input, while machines lack tasks. |
| Rest | While the others are [quieter](../../docs/programs/balancing.md) and at most 40% busy, up to half of the machines rest: those that are 1.5 times as noisy as the quietest quarter. Nothing is dealt or spread to them, and chains leave them at the next spawn. It takes about 0.4 s to begin, nine machines of four cores, and a job with no `due_soon` or `due_later`. |
| Order | If the job gives no priorities, families run and their values travel in the order of their spawns. Those under 30 µs go first, newest first. |
| Decline | In a job that places tasks, the machines are surveyed five times a second for their round trips, task times and load. A crippled machine declines all its places, while the rest are under half full. It is one that delays a chain about three times as much as the median machine, or up to eight times if cores are few or busy. A slow, overworked machine declines a share to match its speed. Each place goes whole to another machine of the team. `on_machine(i)` and `on_node(i)` are never declined for `i` below the team's size. |

A `pinned` task never moves, unless its machine is lost or it is [stuck](../../docs/programs/long-tasks.md) there. A stolen task's result still lives where the task was spawned, so place the ready tasks of a loop that runs once if their values are large.
