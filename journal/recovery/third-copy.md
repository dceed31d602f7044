# A third copy, and no scattering

**It has been deleted,** since [on real machines](repairs-on-real-machines.md) it only slowed cuts. [The patch](../../experiments/third-copy.patch) brings it back.

## The problem

One heir has the last copy of two parts until it has sent both over its one link. With [young cuts](young-cuts.md) the job advances meanwhile, but the heir's loss sends it to its root, and nothing commits while some repair is always under way.

## The options

`bench/repair_odds.py` models 32 machines with a loss every 10 s, evenly or at random. A cell is the chance that some part loses its last copy, in 4,000 runs.
In the first figure a part takes 4 s to send, as `tidewell`'s seem to on real machines. In the second it takes 10 s.

| Copies | A repair, in parts' times | 10 losses, evenly | 10 at random | 100 at random | 2 at once |
|---|---|---|---|---|---|
| Pairs, as before | 2 | 0; 26% | 20; 38% | 92; 100% | 3% |
| A ring | 1 | 0; 0 | 20; 41% | 92; 100% | 6% |
| Scattered over 3 partners | 2/3 | 0; 0 | 20; 42% | 91; 100% | 9% |
| Scattered over 7 | 2/7 | 0; 0 | 21; 43% | 92; 100% | 21% |
| Always three | Not urgent | 0; 0 | 1; 6% | 12; 58% | 0 |
| **A third, once a loss has come during a repair** | 2, and then not urgent | 0; 8% | 10; 26% | 22; 68% | 3% |

The model has no heir that grows, which flatters pairs, and no limit on what a link receives, which flatters scattering. Its third copies lie two places further on, and not as below.

**A wrong guess** was that a quicker repair is a safer one. Scattering over *k* partners ends it *k* times sooner, and makes *k* times as many machines fatal meanwhile. So it gains only against losses that come like clockwork, and loses against those that come together.
It also leaves a part whole nowhere. Either the restart waits to gather it, which puts a part's time back into every loss, or each file holds only some shards, which blocks that many values share do not allow. So it was not built.

Only more copies lower the chance. Three at all times would double what every calm run sends. So the third is made once a loss has struck during a repair, which costs nothing where repairs keep up.
A loss is as many times likelier to give that warning as to be fatal as there are machines. Most of the last row's risk is from before the third copies are whole.

## Where it goes

At first it went to whichever machine held least. The heir's loss then no longer reached the root, but its partner still lacked the adopted part, so cuts stayed young and the checkpoint grew old.
In a run with 500 MiB on each of eight stand-ins, the fifth loss took such an heir, and undid four attempts' work.

It now goes to a partner of the first partner. Whichever machine is lost, some holder of its part then has a partner with both parts. That one is made the heir, and the next cut can commit with nothing repaired.
New third copies follow in the background, after any repair that is needed. Pairs share theirs, so half of the machines hold three other parts and half hold one.

## Its price

It doubles the traffic of cuts, which the runtime's interval does not know, and making it fills every link for a part's time. In the thin-link run of [young cuts](young-cuts.md#measured), attempts 3 and 4 saved 67 and 48 tasks in one run without it, and 40 to 63 in two with it.
So it ends once an attempt has lasted two minutes, and a disk takes it only with four times the room.

Repairs were also paced to take 4 s, whatever the links could do. They now take a fifth of the time between losses, from 1 to 4 s. That was not timed by itself.

## The copies in 0.4.0

| Machines | Copies of each part | Where the others are | Shortest wait for a part that has none |
|---|---|---|---|
| 2 to 64 | 2 | Halfway round the list of machines, so neighbours may fail together | None |
| 65 to 256 | 3, or 2 if no third machine takes one | Never all within a fifth of the list, which is in order of name | Two minutes |
| 257 to 1,024; more | 4; 5 | The same | The same |

No failure domain has every copy. If a random tenth of 1,000 machines go at once, the chance that they have every copy of some part is 2.5%,
and of 2,000 it is 0.4%. The job then resumes when they return. If they are neighbours by name, it resumes at once.
