# Explaining a wait while workers run

## The problem

The first `troth why` listed a domain's unset promises only when all of its workers slept, because nothing else made it safe to read
their tasks. But a job in which everyone sleeps is a deadlock, which already fails by itself. The stalls that people ask about have
one task stuck and the rest busy or waiting, and for those it gave only counts.

## Reading a live domain

| Option | Verdict |
|---|---|
| Stop the workers between tasks | The stuck task never gets there, and it may still spawn and set. Reasoned. |
| Lock a cell while its producer changes | Two more atomic operations for every task, for a command that is seldom run. Reasoned. |
| Fork, and read the copy | The heap of several nodes is a shared mapping, so a fork does not copy it. |
| Read without locks, and check afterwards | Chosen |

Cells and tasks lie in one mapping that is never unmapped, so a stale pointer can be followed without a fault. A task is believed only
if it and its result point at each other before and after. This is a data race as the standard has it. It is confined to one function
that the sanitizers skip, and nothing that the job does depends on it. A program built with ThreadSanitizer, making and freeing
promises throughout, ran under 25 calls of `why` with no report.

Tasks pay a store of the running task, a store of the maker's kind in each parcel's padding, and two stores when a promise changes
hands. `troth-bench empty` gave medians of 139 ns before and 142 ns after, over 21 runs each that ranged from 126 to 191 ns.

## Finding the root

Sending the whole graph to the client was ruled out by its size. Each domain instead follows a wait for as long as the setters are its own,
and the client carries it to the next. It asks the promise's home first, and everyone only if the task was stolen or the promise passed
on. A chain of 500 crossings took 1.2 s on loopback, so a much longer one is cut off at 3 s, and the command says so.

Only the first unset input is followed. In a stalled job every path ends at a culprit. To see more than one, the trails also start
from the most crowded promises. Those are found by sampling tasks and looking at their inputs, since a sample of the cells alone would
miss one promise among millions, while a promise with many readers is an input of many samples.

My first version stopped counting waiters at 200,000 and took the cell's references instead. It printed 900,003 for 900,000 tasks, which
looks exact and is not. The limit is now two million a domain. On the H-LU, its first output filled the screen with template arguments and
with seven promises under three labels. Names are now shortened, and equal lines dropped.

## Asking a thousand machines

On 1,000 real machines of one core, during a busy job, `why` gave no answer in 8 s. The client called every keeper for each question, with a new
TLS handshake of about 13 ms each time, and asked at least three questions: the survey, one for each trail's start, and the count of readers.

| Option | Verdict |
|---|---|
| Keep the client's connections open | One round of handshakes is still 13 s of one core, and 4,000 descriptors. Reasoned. |
| Build a tree of new connections for each command | Each relay pays 32 handshakes, about 0.4 s a level. Reasoned. |
| Ask through the agents' own overlay | A stuck or cut-off agent is one of the things to be explained. Reasoned. |
| Send the question down the keepers' tree, and add up the answers at each relay | Chosen. The dashboard did so already, and both now use `Canvass`. |

With 200 stand-in machines on six cores, as medians of nine runs:

| Job | Calling every keeper | Through the tree |
|---|---|---|
| Stalled | 1.44 s, with 2.98 s of the client's CPU | 0.15 s, with 0.02 s |
| `couriers`, with the cores full | 12.5 s (2.5 to 22.3) | 1.8 s (0.7 to 3.3); 3.3 s (2.0 to 4.7) in a second series |

It has not been timed again on 1,000 machines. A relay's answer is under 2 kB however many machines are below it, apart from the names of silent ones.

All the trails' first steps share one question. A search for setters returns as soon as each is found, without waiting for the slowest
machine. Later steps still go straight to the promise's home, since a question to everyone for each crossing would wake every node hundreds of times.

A node that is stopped ends its attempt after 2 s, which is about when `why` gives up on it. The first version then went on asking, and
named fourteen healthy machines whose nodes had just been killed. The coordinator's reply now says which attempt it is about.
Under load, an attempt also once ended between the job's report and the first question, and `why` said nothing of it. It now reads the report
again at the end.

## A third of the crowd was missing

On a loaded host, the test that expects 300,000 readers on three machines sometimes never saw them. With twelve spinning processes and six
copies of the test on six cores, it failed in 7 runs of 48. Each time `why` gave 200,000 readers on two machines, one task queued and five
workers idle, which looked like a lost wakeup.

It was not one, and the count was right. The test's program pinned both the setter, which keeps its worker, and the parent of a machine's
readers with `on_machine(2)`. That names one node, with one worker. Priorities ordered the two only if both had arrived before the worker woke.
Otherwise the parent waited behind the setter, and those readers were never spawned.

| Option | Verdict |
|---|---|
| Let a pinned `on_machine` task run on any node of its machine | It breaks programs that pin a task because its node matters, and does nothing for a machine of one node. |
| Pin the program's setter to the machine's other node | Chosen. The test expects the same counts, and now exactly that node. It passed 150 runs of 150 under that load. |

`why` had known enough to explain this and had not said it. It now gives, beside each long task, the ready tasks that only its node may run.

## Network time

A second critical path, with transfers in it, would say best what the network costs. It needs another word in every parcel and another
maximum for every input, so it was not built. Counting all idle time with a fetch outstanding would blame the network for every wait on a slow
remote task. What is counted is idle time while data was really moving: half a round trip before each arrival, and all of a large fetch.
A message that sat in a queue for longer than that is undercounted.

On fib, with 32 workers on a loaded host, the first advice blamed placement for 64% of idle time. Looking for the next task is timed as
idleness, and timing it apart would cost clock readings, so tiny tasks got a line of advice of their own.
