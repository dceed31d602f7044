# Handles are counted by random weights, modulo 2^64

## Problem

A promise must be freed once no machine has a handle, while handles travel inside tasks and values over a network
that orders nothing. Sending a handle must cost no message and no wait.

## Options

None but the last was built; these are the faults found on paper.

| Option | Fault |
|---|---|
| A remote increment and decrement for each copy | A decrement overtakes an increment and frees early, unless the sender waits a round trip. |
| Weights that are halved | 64 bits allow 64 sends. One loop that spawns a million readers, or a handle passed through 10,000 hands, must stop and ask for more. Values that hold handles need a borrowing protocol as well. |
| Each holder counts those it gave the handle to | Never runs out, but a chain of 10,000 holders stays alive, and every duplicate is a message. |
| Random weights modulo 2^64 | A false zero, once in 2^64 messages. |

## Choice

A message that names a promise moves a fresh random number from the sender's weight to the receiver's. All weights
sum to zero. A machine that drops its last handle sends its weight home. The home's own weight is zero when the
set of the home and all who have released has no message crossing its edge, which is when it contains everyone.

Three things fell out of this that were not foreseen:

1. **The home needs no set-up.** Whichever message arrives first makes the cell. So a spawner names the machine
   where a task will run as the home of its result, with no round trip, and an attach may overtake the task.
2. **Relays combine releases by adding**, with no protocol.
3. **A restore rebuilds every count** with one message for each proxy, the same as a release.

A first draft let attaches and pushes go without weight. A proxy that was set locally could then release before its
own attach arrived, and the attach made a cell that nobody would free. The rule is now uniform: every message carries weight.

A job of 10^9 such messages has about 5 chances in 10^11 of a false zero. It would not give a wrong value: no
address is issued twice, so the next reader gets an error, or the job ends as a deadlock.

## A copy needs no weight

Values never change and addresses are never reused, so a machine keeps a copy after it has returned its weight. The
home frees promptly and the cache still hits. A value that holds handles is not cached, since it would keep them alive.
