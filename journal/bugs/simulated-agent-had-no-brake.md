# A hang that only the simulator saw

`Memory.AWorkerThatSeemedAsleepAndThenBlocksWakesTheAgent` reported a hang at one seed in about ten thousand, and which seed depended on the executable.
The first guess was a wakeup lost by the held ports. It was wrong: with twenty times the steps, that seed ended with the right result.

The limit that tripped was 2.4 million steps, in 1.3 simulated seconds. That test preempts threads for up to a second, and meanwhile the agent took a turn
every microsecond for something overdue. A real agent has `SpinBrake` for just that, and the simulated one had none. It now pauses 50 µs after 10,000 such turns.
Raising the limit would have hidden real livelocks, so it stays.
