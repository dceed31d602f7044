# A quick give-up, where the record allows it

## The problem

A silent machine stopped its job for 1.4 to 1.7 s before the restart could begin. That and the cut's age are [most of what a loss costs](cost-of-a-loss.md).
A shorter timeout for all would not do. Hosts stall virtual machines for up to half a second, and a false alarm costs a restart, the work since the cut, and a second restart to grow again.
That is at least four times the second that a true one gains.

## The witnesses

| Option | Verdict |
|---|---|
| Ticks of 100 ms | A trial gave 0.57 s. It triples a relay's idle cost, which [already misses its aim](keeper-suspicion.md). |
| The transport's silence at 0.4 s | It sees only a peer that owes an ack, and a node that is busy or short of memory looks like a machine that is gone. Every peer would report the one loss. It needs a new message from the nodes. Reasoned, not built. |
| A reset connection | It is used already, and a destroyed machine sends none. |
| The heartbeat of 0.3 s, timed more finely, and then the coordinator's call | Chosen |

While a job runs, a parent glances at its children every 50 ms, and sends nothing unless one is 150 ms overdue. It counts glances, not time, so its own stall adds at most one.
The coordinator then calls that machine. A finished handshake is life, so a keeper whose loop is busy is not given up. No parent has more children than before, and the coordinator's work follows the number of pauses.

## What a give-up is

Making the machine `down` sooner would start the copying of its kept files, strike it for the bench, and let searches conclude that all have answered.
So it stays a suspect, for which all of those already wait, and is *written off* only for attempts and crews. The old rule makes it `down`, at the old time.

Two things would have eaten the gain. A job that restarts waits for its suspects, and a group that moves asks a suspect for its checkpoint, for 5 s. Both now skip one that is written off.

## When it is allowed

| Option | Verdict |
|---|---|
| Always, until a pause is seen | Every new cluster would be quick in the very seconds in which it founds its catalog and opens its links. |
| Only after a loss | No calm cluster could have a false alarm, but the first loss would never gain. |
| On or off, at pauses of 0.4 s | One stall of 0.5 s would turn it off for good, where a limit of 1.05 s still gains half. |
| A limit that follows the longest pause, once enough has been watched | Chosen |

Pauses and losses both come by the machine, so the evidence is counted in machine-seconds: 600, or one silent loss, and 10 s in any case. Those numbers and the margins are judgements, not fits.
The record's clock runs only while jobs do, since a night of rest says nothing about load.

At first only the pauses of working machines counted. But a large job takes its relays last, and the keepers under a relay leave it by the same limit, so an idle relay's pauses must count too.

**What remains.** The first long pause after a calm record is a false alarm. A new coordinator starts with no record, and may repeat one.

## Measured

`tests/cluster/membership/measure_silences.py`, with scripted nodes, against 6777516b. A keeper and its node get SIGSTOP every 10 s, after a first loss that is not counted.
The host had a load average of over 200 on 32 cores, most of it at idle priority. The times are seconds from the signal.

| The victim | The attempt ends, before | Now | The next one runs, before | Now |
|---|---|---|---|---|
| One of 12, on two cores | 1.67, 1.59, 1.61, 1.47, 1.52 | 0.51, 0.52, 0.71, 0.69, 0.74 | 2.8 to 3.4 | 1.3 to 1.8 |
| A relay among 60, on two cores | 1.84, 1.65, 1.59, 1.56, 1.54 | 0.77, 0.69, 0.73, 0.68, 0.61 | 6.0 to 7.2 | 4.1 to 4.6 |
| The coordinator of 12, on four cores beside other tests | 2.97, 4.04, 3.94, 3.77, 3.56 | 2.62, 3.73, 2.12, 2.40, 2.32 | 7.4 to 9.1 | 5.2 to 8.8 |

Starting 60 Python nodes on two cores is most of the relay's last column: the loss of a plain machine there took 5.1 s. What the children's early move gains by itself was not measured.

**Nothing here hastens the coordinator's loss,** so the difference in that row is noise or has another cause. Only an election can replace it, and a needless one stops every job.

| False alarms | For | Pauses on record | The limit | False alarms |
|---|---|---|---|---|
| H-LUs on ten stand-ins that share two cores with other tests | 41 minutes, and 59 jobs | None | 0.75 s after the first minute | None |
| The same on 64 stand-ins, with relays, on four cores | 2.5 minutes | Nine of 0.45 s | 0.75 s | None |
| Scripted nodes on 12, with one stopped for 0.1 to 0.5 s about every 3 s | 4 minutes, and 71 stops | 27, up to 0.7 s | None | None |
| The same, and then five losses | 1 minute, and 20 stops | 35 | 0.9 s from the first loss. The other four ended their attempts after 0.64 to 0.91 s. | None |

**The aim of an hour was not run,** and nor were real machines. The first row says little: a wrong guess was that a saturated host would fill the record, but the kernel wakes a sleeping keeper promptly.

With groups, ten systems gave the right digest after three losses and a false alarm, and no group started afresh.

Ordinary fault tests are too short to earn a limit. So a build that always has the least limit ran 17 chaos runs, which passed, and 3,000 seeds of [the coordinator's simulator](../testing/coordinator-under-seeds.md), with 801 write-offs.
Three seeds failed. Two of those had no write-off, and the third failed 26 s after its last, on a cluster that had shrunk to one machine.
With the real rules, 2,000 seeds have only eight write-offs.

## The times in 0.4.0

| What happens | What Troth does |
|---|---|
| A node or keeper exits | Starts a new attempt at once |
| A machine is silent | Gives it up after 1.2 to 1.8 s, or about 3 s among 500 machines. A link that has lately been slow gets up to 12 s. If its relay fell silent too, it takes 4 s, or over 6 s among 500. |
| The coordinator is silent | Suspects it after 1.8 s, or 2.7 s among 500 machines, and elects another |

Where machines seldom pause, a job restarts without a silent one after as little as 0.6 s. The coordinator sets that limit from the pauses of the last hour of work,
so a new one waits the usual time for its first 10 s of work, and until a loss or 600 machine-seconds. A machine that returns raises the limit. It does not apply to the coordinator, to a job with `--no-checkpoints`, or when over a quarter of the machines, or over eight, fall silent together.
