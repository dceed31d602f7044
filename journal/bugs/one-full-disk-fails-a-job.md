# One machine's full disk failed a job that fitted on the others

**Found by** a model testing eviction.

**How it showed.** A job that evicted on three machines ran out of memory in its first attempt, when another file filled one disk.

**Cause.** A refused write was reported only as a lack of memory.

**Fix.** The node says that its disk took no more, and the job goes on without that machine. It tries that for up to eight. If it does not fit on the rest, it has one more attempt on all.

**Test.** tests/cluster/eviction/test_crowding_out.py.

**Cost.** A job that fits nowhere takes a few more attempts to fail.
