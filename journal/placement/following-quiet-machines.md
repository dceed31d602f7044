# Following the quiet machines

## The problem

On 32 real machines of 8 cores, an executor that ranked the machines once ran the main job's graph in 0.7 of Troth's time, and unranked it lost most of that gain.
[The survey](choosing-machines.md) judged machines by round trips and task times, which their own load spoils. And each change of its mind moved places away from their values.

**The question for real machines:** does a light probe tell which machines hold chains up, whether they are in use or not? And does binding each new place from that ranking beat the survey at full size?

Unless they say simulated, figures are from one set of 32 × 8 within 20 minutes, with checkpoints on and seed 81818. Every run gave the digest that 4e8ca06 gave.
It was a quiet set, on which 4e8ca06 ran `tidewell` in 165 s and not the usual 200. The new code includes unfolding ahead.

## The measure

A thread naps for 2 ms and computes for 50 µs. From how late it ends we take its wait in its own kernel's queue, which `/proc/thread-self/schedstat` gives.

| Means over one run of `medium` | Busy | Queued, µs | Lateness, µs | Taken by its host | Round trip, ms |
|---|---|---|---|---|---|
| The quietest machine | 30% | 123 | 130 | 0.1% | 3.0 |
| One that was left out, once it had turned quiet | 4% | 13 | 134 | | 2.9 |
| The third noisiest | 23% | 105 | 212 | 5.5% | 3.4 |
| The noisiest | 19% | 131 | 354 | 13% | 5.7 |

So the queue would have been half of the figure, and says only that a machine is in use. What is left follows the time that the host takes. Noise comes in spells of seconds: one machine
went from 130 µs to over 400 within a run, and another the opposite way. By its figures, the probe takes 2.5% of one core and 470 wakeups a second.

## Who binds

A spawn needs its task's machine at once, so it cannot ask.

| Design | Verdict |
|---|---|
| Bind rounds of places a little ahead of the highest one in use | Not built. The H-LU names some strips near the end of the matrix in its first milliseconds. |
| The binding travels in the tasks' arguments | Not built. Blocks of one strip have no common ancestor below the root. |
| **Each domain binds at first use, from seats that all hold; domain 0 settles differences** | Built. Only the places that are first used while new seats are on their way can differ. |

**Wrong guess: that a place is first used shortly before it is due.** In the simulator half of the narrow strips were bound in the first 0.2 s, because small blocks along the edges of large clusters reach
far below the diagonal. Those now go with their wide strip. And every wide strip is named at once, before there is a ranking, so the first bindings are made again after 0.6 s.
In `tidewell`, half of the narrow strips were then bound under 2.3 s ahead, a tenth over 9 s, and 3% over 24 s.

| Simulated, 65,536 unknowns on 32 × 8 `noisy`, one run each | Seconds | GB |
|---|---|---|
| The survey, unfolding ahead | 3.23 | 4.20 |
| Bound places | 3.09 | 3.97 |
| **And small blocks over 8,192 rows down go with their wide strip** | 3.11 | 3.76 |
| The same from 4,096 rows; from 16,384 | 3.26; 3.14 | 3.57; 3.80 |
| From 4,096, to narrow places that are due later | 3.23 | 4.17 |
| From 8,192, and early products unfold on the wide strip too | 3.33 | 3.75 |

## What it gains

Runs took turns, and all are listed. All but the last at 524,288 unknowns still settled their blocks; see below.

| Seconds | 4e8ca06 | Bound places, with nobody seated | With seats | Ratio to 4e8ca06 |
|---|---|---|---|---|
| 65,536 unknowns | 5.3 | | 4.6 | 0.87 |
| `medium` | 19.3, 16.0 | 14.2 | 15.0, traced | 0.85 |
| 524,288 unknowns | 34.5, 34.0 | 29.8 | 28.0, 27.8, 28.2, and 28.6 on 31 machines | 0.82 |
| `tidewell` | 165.1 | | 132.7, traced; then 123.0 | 0.75 for the second |
| 524,288, with a machine killed half way | | | 32.1 | |

**On so quiet a set, most of the gain is from unfolding ahead and from places that stay put.** Seats by themselves gave 6% at 524,288 unknowns, against one run, and nothing at `medium`.
The first `tidewell` had no seats for 30% of its time, since its workers were over 30% busy and that was then the limit. The chain's flights took 6.3 ms on average in those stretches,
and 4.4 between seated quiet machines in the others, which were also less busy. So the limit is now 40%, which the second run had.

That run took 10,561 s of CPU against 11,065, moved 230 GB against 246, and had a peak of 58.2 GB against 58.8. The bindings take 0.5 MB on each machine, and 8 bytes a place in one part of each checkpoint.

| Did not pay, one run each | Seconds | Against | GB |
|---|---|---|---|
| `medium`: a tenth of the round trip added to the lateness | 14.3 | 14.1 to 15.0 | |
| `medium`: 16 quiet machines, which take wide strips too | 15.0 | The same | |
| 524,288: 8 quiet machines, and 8 unused | 28.6 | 27.8 to 28.2 | 49.5, against 48 to 52 |
| 524,288: wide strips are bound afresh every 65,536 columns | 28.8 | The same | 55.9 |
| 524,288: near blocks of up to 1,024 rows are due soon; of up to 4,096 | 32.2; 29.6 | The same | 56.0; 57.6 |
| 524,288: looking 2,048 rows ahead | 28.4 | The same | 51.8 |

[Their code](../../experiments/quiet-machines/README.md) is kept. We also looked for two zones in the chain's flights, to keep the quiet machines within one. Two halves of the flights gave unrelated splits.

## A crippled machine

A slow link does not show in lateness, so round trips still decide that a machine is crippled, now by a plain limit. With one link 10 ms slower and capped at 300 Mbit/s:

| `medium`, in turn | 4e8ca06 | Blocks settled on their machine | **Not settled** |
|---|---|---|---|
| 32 machines | 16.5 | 19.9, 17.8 | |
| 31 machines | 19.7 | 23.0 | 16.9, 17.2 |

The machine was found within 0.2 s, but went on working to the end. Unfolding ahead had brought `troth::settled`, which fixed a block's machine so that the survey could not split it, and
blocks handed that down. Bound places need no such guard, so it is gone. The last column also seats the others whenever one machine is crippled; we did not time the two changes apart.

## Where it should do no harm

| Simulated, 32,768 unknowns on `virtual`, seconds | 4 × 8 | 8 × 4 | 64 × 1 |
|---|---|---|---|
| The survey | 2.49 | 3.09 | 5.66 |
| Now | 2.56 | 3.02 | 5.30 |

These deal the places to all machines as before, by another hash. Machines of one core were not timed for real.
The simulator's new `shared` cluster has that set's spread of stalls. It runs 65,536 unknowns in 3.3 s, where the set took 4.6 with its start.
A program that uses only `tile` or `on_machine` now loses only its crippled machines, where the survey left out up to two thirds. That had gained from -29% to 24%.

## What is left

| The last chain of the traced `tidewell`, 132 s | Seconds | Mean, ms |
|---|---|---|
| 13,934 flights of values | 76 | 5.4 |
| Running | 27 | 0.42 |
| Queued | 21 | 0.32 |
| Late fetches, less overlaps | 8 | |

Flights between two quiet machines have a tenth percentile of 1.0 ms, a median of 3.2 and a 90th of 8.1. The longest on average are those of dense leaves and pivots, which come in bursts. No choice of machines mends that.
A quarter of the chain's flights touch a machine of the second tier, which is up to 70% busy. Wide strips stay where the first ranking put them, so the noisiest machines of the moment were still a third busy.

## The rules in 0.4.0

Virtual machines share their hosts, so some stall far more than others, and which ones changes within minutes. A job that mostly waits for a chain of tasks
meets every stall of every machine that the chain crosses. Give such work the places `due_soon(i)`, and work that has slack the places `due_later(i)`.

| Rule | What happens |
|---|---|
| Measure | A thread on each machine naps for 2 ms and then computes for 50 µs, over and over. Its **lateness** leaves out its waits behind the machine's own threads, so it is much the same whether the job uses the machine or not. Machines are ranked by their mean over about 3 s, plus a sixteenth of their round trip. |
| Seat | The quietest five sixteenths of the machines take `due_soon`, and a sixteenth stand by for it. The next half take `due_later`, and the noisiest eighth take neither. The first group grows when it is over 55% busy, and the second at 70%. A machine moves up to the first if it is a tenth better than one there, or up to two fifths if it holds `due_later`. After a restore, those that hold `due_later` begin in the second. |
| Bind | A place gets a machine of its group when a task, promise or prefetch first names it, and keeps that machine, through a restore too. So following the machines moves no values. Neighbours in a row get different machines. |
| Agree | Two machines that first use a place just as the groups change can bind it differently. The next survey settles that. |

So number the places in the order in which they fall due, and name each as late as you can. Those that a job names before there is a ranking are bound
once more, after about 0.6 s.
Places of a row that are 65,536 apart share a binding, and the higher one decides it.

In these cases both rows are dealt to all machines in turn. In all but the first, the measuring stops.

| Case | Limit |
|---|---|
| The machines are alike | The noisiest tenth are not 40% later than the quietest, or 15% once there are groups, and none is crippled |
| They are all needed | Workers are busy for 50% of the time, or 60% once there are groups; or a machine's budget is half full |
| They are few or small | Fewer than 9, or one has fewer than 4 cores |
| The team is not the whole cluster | |
