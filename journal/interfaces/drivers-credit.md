# What holds a driver back

## The problem

A driver that never waits must not fill the job's memory with calls. The first brake counted all of the job's unfinished tasks, and worked by not reading the line. So one call with many tasks stopped the driver, and with it the release that would have dropped them.

## What to count

| Option | Verdict |
|---|---|
| The calls' own tasks | It costs every task a test, and misses calls that return a future at once. |
| How much the job has grown | A wave comes every 1,024 calls, and cannot tell one call of 3,000 tasks from a thousand of three. |
| Hold a reference to some results | It keeps values and droppable work alive. |
| Ask the homes whether one result in 16 is set, by address | Chosen. It rides on the wave that there was, and touches no task's path. The golden ratio picks them, since every 16th would miss a loop's slow calls. |

**A wrong guess** was that a result which no home knows is set. A wave overtakes tasks in transit, and the backlog then reached 6,953 for a limit of 4,096. Transit now counts, and recent results are asked about again.

## Where calls wait

In the driver, outside its log. A release enters the log at once unless a held call names its remote, so positions stay as simple as they were.
**Another wrong guess** was to limit the held frames. A loop that drops each remote then had half the room, so the limit is on calls.

## A log that no checkpoint shortens

Writing it to a file whenever it is full would have cost a healthy job its disk's speed, so it first waits 2 s, once for each commit. Only frames that have been sent go there, in stretches of 1 MiB with a checksum each.

## Speed

`calls-bench` on a few cores of a busy host, old and new in turn. The cluster has two stand-ins of one worker, and one run each. The count of transit was added afterwards.

| | Before | After |
|---|---|---|
| A million calls that are not awaited, a second, on this host | 483,000; 445,000 | 471,000; 492,000 |
| The same on a cluster | 187,000 | 171,000 |
| A call and its get, median, on this host | 11.9; 10.8 µs | 12.0; 10.3 µs |
| The same on a cluster | 356 µs | 422 µs |
