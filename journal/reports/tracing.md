# Traces of 40 million tasks

## The problem

Each worker formatted a line of JSON for every task, stamped by its machine's wall clock, and `troth trace` parsed every line again. Clocks that
differ by tens of milliseconds put a reader before its writer, and nothing marked the critical path.

## Binary records

Medians of seven runs on one 32-core machine, the two commits in turn:

| | JSON, off | JSON, on | Binary, off | Binary, on |
|---|---|---|---|---|
| `troth-hlu --profile small --systems 2`, s | 2.79 | 2.81 | 2.86 | 2.82 |
| The same on four stand-in machines, s | 3.22 | 3.37 | 3.36 | 3.21 |
| `troth-bench short-tasks`, % efficiency | 67 | 23 | 66 | 48 |

The H-LU's differences are all within the spread of its runs, so JSON was cheap enough for it already. Binary records pay off for short tasks,
and in size: 56 bytes against about 200. What is left at 2 µs is the clock, which is read at every spawn and return, and one file for 32 workers.
I did not measure which is the larger.

## Skew

| Option | Verdict |
|---|---|
| Least delays between the traced tasks themselves | Traffic in one direction bounds the offset on one side only, and a machine that took no task from another has no bound. Reasoned. |
| Ask each keeper for the time when the trace is fetched | Clocks drift in between, and a restarted machine has a new one. Reasoned. |
| Timed exchanges up the tree while tracing | Chosen |

The quickest exchange of each 5 s is kept, unless it is so slow that an older one with its drift says more. That rule is for a link that is
crowded in one direction, where half the round trip is a poor guess. The test has 30 ms of such crowding for 20 s, and holds the error under 0.4 ms.

## The critical path

The walk needs every record by name, whatever the filter, so the client fetches them all into a mapped file and indexes them in about four bytes
each. For 44.8 million tasks that was 2.4 GB, and 15 to 20 s on a loaded host. Filtering at the keepers would be quicker, and would lose the path.

`after` names the task that made a value. If another task only forwarded that value, the path skips the forwarder and shows a wait.

## Perfetto

Its trace processor was not to be had here, so the file has not been opened in it. I read its JSON importer instead, which changed two things. It
gives each asynchronous span's id a track of its own, so the path is drawn as plain spans on one thread. And it takes a missing thread number to be
the process's, so counters carry a worker's. The test checks what the importer needs of an arrow: each end lies inside a task on its own thread.
