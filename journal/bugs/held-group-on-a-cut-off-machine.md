# A held job's group runs on a machine that is cut off

- **Found by** a model checking the clients' record.
- **Showed as** 2,422 tasks that began in the 25 s after `hold` had succeeded. A group's machine had been cut off from all the others 8 s before.
- **Cause.** The cluster gives that machine up, so `hold` does not wait for it. Nothing ends a `Hand`'s attempt when it has lost both dispatcher and coordinator.
- **Open.** No fix was tried. No message reaches that machine, so it would need a lease, and `hold` would have to wait for that to end.
  A short lease would stop every group during a slow election, which they must outlast. A long one would delay each `hold` that follows the death of a machine.
- **Test.** tests/open/test_cut_groups.py.
