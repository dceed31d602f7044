# Held jobs made every coordinator exit

- **Found by** a model testing limits.
- **Showed as** "a frame of 74076436 bytes is over the limit", and a cluster that did not open again.
- **Cause.** A machine that arrived was sent the whole submission of every resting job in one frame, and encoding that threw on the loop.
- **Fix.** News goes in frames of about 1 MiB. And any message may take several frames, so that no list throws at its sender. The order of a job with no machines has only its id and its program's name.
- **Test.** tests/cluster/fences/test_long_lists.py.
- **Cost.** None for short messages. A receiver still refuses one of over 1 GiB.
