# The progress thread could spin

**Found by** a model measuring machines of one core, in one build and not in the next.

**Cause.** That build's own is unknown, but reading found four ways. A worker loses its core while it holds a lane, or while it empties a port. A domain that has failed waits on sockets that it does not read. A part of the housekeeper names a deadline and does not act.

**Fix.** Mending each would leave the next. `SpinBrake` looks at the symptom, waits that end at once while no byte moves, and pauses for 50 µs to 2 ms.

**Test.** `spin_brake_test`, and `wakeups_test`, which counts a waiting job's wakeups and CPU.

**Cost.** Up to 2 ms of delay, only in that state.
