# A retiring machine was never used again, even if nothing else would do

- **Found by** a model checking histories of requests.
- **Showed as** four faults. A job went back to its root when two partners retired together, or one's partner died. A job that starts only on that machine failed.
  One that matches only that machine waited for the retirement, which waited for it. And with a third machine down, no job was accepted.
- **Cause.** Placement made an exception for memory alone, and counted a retiring machine as one that is down. Copies counted machines that are down among those that stay.
- **Fix.** A job uses retiring machines if it has failed on all others or matches none, and tries the others again after four checkpoints, then eight, and so on. One that misses a part of its checkpoint takes them back, and then leaves them one at a time.
  A retiring machine's copies count while fewer than two others are up.
- **Tests.** tests/placement/test_placement.py, `RetiringTest`.
- **Tried.** At first it stayed there to its end, so three passing kills on the other machine stalled the retirement.
- **Cost.** After a missing part, each retiring machine costs the job a checkpoint and a restart.
