# A keeper that is starved of CPU is given up

Open. tests/open/test_crowding.py shows it with three machines, one of which gets a small share of a core.

- **Found by** a model testing the runtime.
- **Showed as** evictions and no checkpoint, with no fault, among 44 to 66 busy stand-in machines of 4 nodes on 4 cores. e7665cb does the same, and 20 machines do not.
- **Traced** in one run of 44, which lost one machine after 43 s and committed 9 checkpoints. The coordinator's check of that link failed, and the machine was up again 3.6 s later.
  In ten seconds before that, the cores were never idle and the keepers had 31% of them. That was spread over context switches, allocation and handshakes, whose largest function had 1.7%.
  So handshakes did not start it. They may feed it once many are suspect, which that run did not reach.
- **Cause.** Checks of links and calls to suspects have limits in real time, of 0.6 to 3 s up to 64 machines. A keeper that waits that long for a core looks like one behind a thin or dead link.
- **Weighed, and not built.** Longer limits delay every recovery. A keeper could report how long it has waited for a core, but only in an answer, and a machine that is always starved must still be left out as one that stutters is.
