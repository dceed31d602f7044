*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# One campaign on 1,000 machines

## The problem

No H-LU had finished on 1,000 machines, and the keeper, the catalog and the transport had all been rewritten since the last run on 500.
Such a cluster takes 11 minutes to start, which left about 11 for jobs, once. So the question was what to find out beforehand on smaller ones.

## Going up

| Step | What it found |
|---|---|
| 64 real machines | The survey cost 15% on machines of one core ([choosing-machines.md](choosing-machines.md)). A packet cost about 190 µs over both ends, 2.2 times the kernels in all ([transport-packets.md](transport-packets.md)). Checkpoints cost 16% of a job of many systems. |
| 400 and 1,000 stand-ins | Two healthy machines were evicted when the coordinator went with 99 others |
| 128 real machines, with the same script | Many systems 79%, one for each machine 60%, and a tenth cut off added about 36% |

One or two nodes on a machine of one core made no difference to one system: 13.0 and 11.8 s against about 12.3.

## The run

It was at 88b45a0, and [the manual](../../../docs/cluster/scaling.md) has the figures. Later commits changed the keeper's handling of faults, and one check of malformed frames. Nothing had to be run twice.

- **A loss costs mostly its detection.** 7.7 to 8.6 s of the 12 to 13 that one or ten losses added. We had lengthened it from 5.6 s so that no healthy machine is evicted, and none was.
- **A late loss repeats more than an early one.** One machine lost near the end made 20% of the tasks run again, and ten lost earlier only 4%. We take it that stealing had begun, so few machines could keep their work. We did not trace it.
- **The healed tenth came back too late to help.** Its machines were still rejoining when the job ended.
- **`tree-search` fell from 87% on 32 machines to 64%,** with 7.4 million steals. Its CPU was 26,000 s in 44 s on 1,000 cores, so the loss is idle time, at the start or in the tail. We have no trace to say which.
- **One system runs at 26 ms a pivot,** on 256 machines as on 1,000, and `tidewell` at 29. We had hoped for the 18 ms measured at 32,768 unknowns on 64. That was a wrong guess, and the second time that a small size has misled us about a pivot's cost.
- **One system for each machine fell from 60% on 128 machines to 39% on 256,** with 8 nodes on each in place of 2. The slowest machine had a seventh of the mean speed. A system can only be taken over once another machine has finished its own.

## What to try next

Tiles of 128 rows at `medium` and above, which the graph simulator prefers there. Moving a system off a crippled machine before any other has finished, by exchanging it with half of a quick one's.
A trace of the start and the tail of `tree-search` on 256 machines.

## The main job on the same day

On 32 machines of 8 cores `tidewell` took 219 s against 232 for 0.2.0, and the `medium` that followed took 27.9 s against 24.9. Minutes later `medium` took 19.6 and 19.5 s against 23.6 and 24.5, and 18.9 with no checkpoints.
So either the set was noisy during the first turn, or the gain of [unfolding ahead](unfolding-ahead.md) does not hold at full size. One pair cannot tell them apart.
The build before, on another set, had taken 181 s against 217. Alternating that build and this one at 524,288 unknowns and above is the next step.

`troth-bem --method patches` at two million unknowns took 10.3, 8.3 and 7.6 s on this set, and 6.5 s on another with an earlier build. At 524,288 it took 1.8 s, against 2.4 and 1.9.
