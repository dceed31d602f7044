# The new stealing and the quick give-up, on 32 real machines

## The questions, written before the machines were started

The simulator is fitted, and stand-ins have no round trips or stalls, so neither can answer these.

1. Does the new stealing gain on real machines what it gains in the simulator, and does the hinted H-LU lose anything?
2. Do real machines' stalls let the quick give-up come into force, and does it then give up a healthy one?
