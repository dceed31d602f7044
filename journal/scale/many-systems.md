# Many systems on many machines

## The problem

A job of 1,000 systems of 16,384 unknowns, one on each of 1,000 real machines, was cancelled at 100 s against a bound of 22. The cores
were 31% busy, and 484 GB had crossed the network, although no system needed to leave its machine. The simulator had said 67 to 71%.

It took only 16 real machines of one core to show it. All figures here are from those, with two nodes each, and one run unless several are given.
Efficiency counts 1.233 ns a kernel step. One system alone on one of these machines, with no keeper, reaches 69 to 104%, and 87% on average.

## Options

| Policy | 16 × 16,384, s | 96 × 4,096, s | 384 × 2,048, s |
|---|---|---|---|
| As it was | 54.7 | 42.8 | |
| Only whole systems are stolen | 43.2 | 36.8, 40.3 | 30.5, 29.4 |
| The same without checkpoints | 37.4 | 30.5, 31.5 | 27.1 |
| Copies are priced, thieves take one system at a time, and a stolen kernel pays for its messages | 42.0 | 36.1 | 27.6 |
| **The same, and a kernel leaves a team of one machine only if it outlasts a round trip** | 36.4 | 33.2 | 27.1 |
| **The same, with checkpoint costs weighted to the busy machines** | 42.8, 38.6, 36.1 | 35.6, 32.4, 32.1 | 26.4, 27.9, 27.5 |

There were four causes.

- **Thieves slowed their victims.** A machine that had finished stole kernels from one that had not. The victim's only core then sent the inputs
  and received the results, at about 250 µs a packet. With ten thieves to a victim, the last machines crawled. Pricing the messages still let 75,000
  kernels go, because a task's measured time includes the time that it had no core. So the rule for a team of one machine is blunt.
- **Checkpoints took a sixth of the time, where a thirtieth was meant.** The price left out the network, which cost 19 ns a byte there, all told. It
  divided by workers rather than cores. It took bytes that outlived one interval as lasting, though they died in the third. And the mean
  over machines fell as they finished, so the last busy one saved every 0.7 s.
- **A thief took a system from each of its lifelines at once,** and began them all. One machine then ended 5 to 13 s after the others.
- **The root spawned every system itself,** and so talked to every machine. They now go down a tree, whose leaves are single machines.

Letting the agent's thread look every 4 ms rather than every 1, on a host with more workers than cores, took 27.1 s to 26.1 without the start. Every 20 ms gave 26.3.
That is within the noise, but the nodes' CPU fell by 2% too.

Pricing a stolen kernel's messages did nothing for one system on 16 machines: 35.3 s against 35.4, and 33.7 with no stealing. It halves the thefts, and was kept.

## What it cost

Checkpoints are now 10 to 20 s apart on such machines, so a loss added 19 s to a job of 26. [Salvage](../recovery/salvage.md) cures that for many systems.
It does nothing for one large system: `tidewell` on 32 machines of 8 cores committed every 9 s, where it had been every 4. In return checkpoints cost
3% at 524,288 unknowns, where `tidewell`'s had cost 8%. That moved away from the target of 3 s for a loss: one made 7.6% of its tasks run again.

But most of that job's cores are idle, and do a checkpoint's work for nothing. So the price is now multiplied by the share of cores that are busy, and at least a quarter.
On another set of machines `tidewell` then committed every 4.3 s, and a loss made 2.0% of its tasks run again. No run without checkpoints was made on that set.

## Wrong guesses

- That two nodes on a core were to blame. One node was no quicker: 27.5, 35.4 and 46.9 s.
- That a longer job would hide the tail. On 500 machines, 48 systems each gave 66%, as 24 had. The loss is steady: the nodes take a fifth more CPU
  than the nominal work, and the tunnel, the hypervisor and the copies take most of the rest.
- That the simulator's machines were slow enough. Its packets cost 50 µs at each end, which was fitted on machines with cores to spare.

## What is left

With one system a machine, the slowest machine sets the pace: of 494, half had finished by 36 s and the last took 47, or 66 in another run.
A system that has begun can give up only single kernels, which does not pay. Moving it whole, as a checkpoint part, is the next thing to try.
