# Control by state, not by messages

**Problem.** Starting an attempt, committing a checkpoint and finishing a job each involve every machine. Any of them,
the relays between them and the coordinator itself may fail at each step. A protocol of requests and replies needs a
retry rule for every step and every failure.

**Options.** Only the second was built; the comparison is reasoned.

1. The coordinator calls each machine. That is simple until it fails, and gives it 1,000 connections.
2. The coordinator publishes what should be true (the *board*), and each keeper reports what is. Whoever reconnects
   sends its whole state. Both flow through a tree of fan-out 32, two levels deep at 1,000 machines.

With the second, a lost relay, a reset connection and a new coordinator are one case: attach again. A machine's report
changes a fixed number of times in an attempt. What changes all the time is merged by relays. Checkpoint readiness is a
set of bits, because a count would be wrong while a machine that changed relays is heard through both.

A new coordinator always starts a new attempt. Adopting the running one would save a restart only when the coordinator
had no nodes in it.

**Measured** with `tests/cluster/measure.py`, on a 32-core virtual machine whose load average was between 60 and 130, so
all are upper bounds:

| Stand-in machines | `up` | Empty job, median | Idle keeper, median and most |
|---|---|---|---|
| 1 | 0.12 s and 0.23 s | 46 ms and 117 ms | 0.1%, 0.1% |
| 4 | 0.82 s and 1.30 s | 161 ms and 193 ms | 0.5%, 0.8% |
| 150 | 7.5 s | 479 ms | 0.6%, 7.6% |

Pairs are two runs. The row for 150 is from before the catalog's threads stopped polling. Each child link costs its
parent 0.05 to 0.09% of a core, so a relay with 32 children is over the aim of 1%. Nothing larger was run.

**What went wrong.**

- Attempts were first told apart by number. Reading the code showed that a number can recur: a job's id may be reused
  after `delete`, and `forget` can lose the catalog's latest writes. Parts of two runs could then have been restored
  together. Each attempt now has a random token.
- A job between attempts claims the machines that hold its checkpoint. A job that is storing its result has already
  let them go to the next. After a change of coordinator both claimed the same machines, and waited for each other
  for ever. Fault runs found it. The older job now wins, and the rule is a pure function with a test.
- 2,000 domains on one host took 32 s to run an empty job when one thread started them with `fork`, and 12 s with eight
  threads and `vfork`, at a load average of about 100.
