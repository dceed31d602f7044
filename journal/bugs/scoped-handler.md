# A task that handled SIGTERM for a while had its early end saved

**Found by** a model testing the core.

**How it showed.** A search that stops at a signal, and then puts the old handler back, gave a part of its steps as the job's result.

**Cause.** A node looked at the handler only when its keeper had notice, and by then it was Troth's again.

**Fix.** Calls of `sigaction` and `signal` go through Troth, which keeps its own handler in front. It also remembers that the signal has been ignored.

**Test.** `test_so_does_one_that_puts_the_old_handler_back`, in tests/cluster/signalled.

**Cost.** A wholly static program's calls go unseen, so its nodes die whenever their keeper has notice.

At first every node crashed: the pointer to the real `sigaction` was initialised by the loader, and so was redirected too.
