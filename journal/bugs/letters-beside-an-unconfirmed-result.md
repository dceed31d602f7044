# A lost job's confirmed letters were not kept, if it had an unconfirmed result

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in two seeds of 400,000.
- **Showed as** messages and emitted files that stayed on one machine for good. The account lacked them too.
- **Cause.** The segments of an unconfirmed result must not be copied, since that would confirm them. That rule left out all of the entry's annexes.
- **Fix.** It leaves out only the segments.
- **Test.** `coordinator_seeds` has such runs only rarely.
