# Bisecting the main job

**The problem.** The tight executor runs `medium` 1.31 times as quickly as Troth on 32 × 8, and [the last chain](where-the-time-goes.md) is mostly flights of three times an idle one's length.

## The questions, each written before its machines were started

Stand-ins have no round trips, stalls or tunnels, so they cannot answer these.

First set:

1. How much of the 1.31 is the start and the end, checkpoints, unfolding, the cipher, the placement, and the runtime's own path?
2. What makes a flight slow in the tight executor: its bytes, TCP, or kernels that keep the network's threads from a core?
3. Does running urgent tasks twice outlast real stalls?
4. Do seats, `now_due` and the lanes each gain by themselves?

Second set:

5. The first set was too noisy for single runs. What do 2 to 4 give when each is repeated in random order?
6. The first 16,384 rows take two or three times as long as later ones. Is that the wait for a ranking?
7. Does the lookahead gain on 8 real machines what it gains in the simulator?

Fourth set, since most of the third's results were lost in their copying:

10. Where between the executor and Troth does the steady pace change? And do the changes hold at full size, with `now_due` and without?
