# Held jobs made every coordinator exit

- **Found by** a model testing limits.
- **Showed as** "a frame of 74076436 bytes is over the limit", and a cluster that did not open again.
- **Cause.** A machine that arrived was sent the whole submission of every resting job in one frame, and encoding that threw on the loop.
- **Fix.** News goes in frames of about 1 MiB. And any message may take several frames, so that no list throws at its sender.
- **Test.** tests/cluster/fences/test_long_lists.py.
- **Cost.** None for short messages. A receiver still refuses one of over 1 GiB.
- **Left.** A machine that arrives is still sent every resting job's submission. Keepers accept an abridged order, but `Job::idle_order` makes none yet, since that was not tested enough: its one run of this test was cut off at 100 s, under load.
