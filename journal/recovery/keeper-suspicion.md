# Suspicion and election without a lease

**Problem.** An exit should be seen in 100 ms and silence in about 2 s, yet a starved or saturated machine must not be
evicted. One keeper with a broken link must not depose a healthy coordinator.

**Machines.** A parent in the tree counts its own ticks of 300 ms, not time, so an observer that was paused suspects
nobody. A lost link makes only a suspect. The coordinator then calls the machine itself: a closed port condemns it at
once, silence after 0.6 s, and an answer gives it 10 s to rejoin. At first any error condemned it, and a fault that reset
a tenth of all packets evicted healthy machines. A reset is now tried three times.

**The coordinator.** The options were a lease renewed in the catalog, and asking witnesses. Only the second was built.
A lease short enough for 2 s needs about three synced writes a second for ever, and adds its own length to the time
for which the tree was already silent. Instead a keeper that cannot reach the coordinator asks three others. If one hears
it, the keeper attaches there, which also routes round a broken link. If none does, it stands for election by
compare-and-set. A needless election is harmless, since every write is conditional on the leader's record.

**Nodes.** `waitpid` reports a killed process only after its memory is freed, so the keeper also reads `/proc` every 50 ms.
That finds stopped nodes too. One `unreachable` from a node proves little while others are starting, so it takes two in a
row, after every machine has started.

**Measured** from the signal to the start of the next attempt, on five stand-in machines, in two runs at load averages of
60 and 130 on 32 cores (`tests/cluster/measure.py`):

| Victim | SIGKILL | SIGSTOP |
|---|---|---|
| A node | 3 ms, 5 ms | 2.06 s, 2.04 s |
| A keeper | 9 ms, 21 ms | 2.22 s, 2.27 s |
| The coordinator | 104 ms, 1,075 ms | 2.30 s, 2.26 s |

The slow case probably included an election in etcd; that was not checked. Links limited to 20 Mbit/s with 300 ms of
queue, and kept full for ten seconds, evict nobody (`SlowLinkTest`).

## A silent machine held up the next election

With one of five keepers stopped and given up, and then the coordinator killed, a healthy machine was evicted in 11 runs of 77 on a loaded
host. Timing each step of the search showed why. Every round of witnesses waited 5 s for the stopped keeper. A keeper that had once failed to
read the catalog also greeted a random peer, and waited 10 s if that was the stopped one. The election took up to 19 s, and the winner's 10 s
for rejoining could pass while another keeper was still in those waits.

| Option | Verdict |
|---|---|
| Give suspects longer to rejoin | It hides the eviction, and keeps the slow election. |
| Never call a machine that is down | The board is stale during a search, and the greeting exists for a keeper that has returned with an empty disk. |
| Wait 0.5 s for a witness that was down, and 2 s for a member's greeting | Chosen. No eviction in 90 runs under the same load. |

A keeper that falls silent at the same moment as the coordinator dies still costs 5 s for each round of witnesses.

## The call no longer follows the silence

A silent machine was given up after 2.1 s among 10 and 4.6 s among 500, and by the code after 14 s among 2,000. The link's patience and the
call's timeout ran one after the other, and both grew with the cluster whether or not anything in it was slow.

| Option | Verdict |
|---|---|
| Shorter timeouts | Either witness alone would then judge a gap of under a second. Reasoned. |
| Quicker heartbeats | The idle cost of a relay already misses its aim. Reasoned. |
| A suspect as soon as it is late | Every hiccup would go to every keeper, and unsettle the copies of files. Reasoned. |
| Call it when half of the link's patience is gone, and judge both together | Chosen |

Each witness watches for at least as long as before in a small cluster, but a pause of the whole machine is now survived for 1.2 s, not 1.8 s.
A finished handshake is a sign of life, so a keeper whose loop is busy is never given up this way. The call is timed in the coordinator's own ticks.
Size adds 0.9 s at most. The rest of the old allowance must be earned: a call gets four times what the second slowest machine took in the last 30 s.

The test of a short pause then failed. Its pause lasted for one `troth status`, which waited 1.5 s for the very keeper that was paused.
A command now gives its first few keepers 0.3 s each, and jumps over their neighbours.

## Suspects held up every job

No attempt began while any machine was suspect. With unused machines falling silent every 4, 2 and 1 s, jobs in 12 s fell from 71 to 66, 57 and 37.
Leaving all suspects out would be wrong: a new coordinator suspects everybody, and a job would start on the first to report. So a job waits for those
that have its checkpoint, and for any while it could use more machines, but never for one that became suspect after its wait began.

That was not the whole cause. Each job's files went to machines that were drawn afresh, so at that rate about one job in eight would meet one that was silent
and not yet suspected (calculated). One machine now takes the second copies of up to 128 small sets of files in a row.
On 48 stand-ins the counts were then 55, 92, 81 and 141, as the host's other load came and went. One job of the 369 met a silent machine.

## Measured after both

| Stand-ins | Given up after, before | Now |
|---|---|---|
| 100, on 4 cores beside 8 busy loops | | 1.5, 1.5, 1.5 s |
| 500, on 32 cores | 4.7, 4.8, 4.6 s | 2.5, 2.5, 2.4 s |
| 1,000, after a job on all of them | 8.0, 7.9 s | 2.8, 2.8 s |

No healthy machine was given up. An H-LU with a machine silent every 10 s was not timed again.
