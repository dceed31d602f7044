# A stopped child, and waits that only timed out, counted as progress

**Found by** a model testing the core.

**How it showed.** A job never ended if its task's tool got SIGSTOP, or the task polled a dead socket every 20 ms.

**Cause.** A stopped thread looked like one that lacked a core. And wakeups stand for what `recv` moves, which the kernel does not count.

**Fix.** A stopped thread is still. Wakeups count only if they come faster than the call's time limit explains.

**Test.** `thread_sight_test`, in tests/cluster/guests.

**Cost.** A task whose data trickles in no faster than its time limit may be stopped after five minutes, and then gets four times as long.

**Left.** A shell that polls by starting `sleep` again and again counts as at work. Each new process reads its libraries, just as in a script that gets on.
