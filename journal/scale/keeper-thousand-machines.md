# Keepers at a thousand machines

**Problem.** The tree gave each keeper about 32 links, but the catalog went round it. By reading the code: every machine
greeted five holders every two seconds, and made four TLS connections to the first machine in order to join. At 1,000 machines
that is 500 requests a second and 1,000 open connections for each holder, for ever. A handshake was measured at 13 ms of CPU, both
sides together, on a host whose OpenSSL prefers P-384. The old design was never run at that size.

## Who follows the catalog

| Option | Verdict |
|---|---|
| Greet less often as the cluster grows | Still a connection or a handshake for every machine, and old news. Reasoned. |
| The coordinator names a council | One more record to agree on, and none before there is a coordinator. Reasoned. |
| Whoever is the coordinator's own child | Chosen: each keeper knows that already |

The others learn where the catalog is from the board. They can still use it, and do when their guide fails them.

## Joining

The first 32 callers of a burst find their own way, and so become the coordinator's children. Each later one is given one of them as a
guide and waits there, so the tree has its shape before it has a root. Letting all wait on the first machine would have cost it 2,500
keep-alives a second (reasoned).

At first each joiner got its guide over TLS. On 1,000 real machines of one core there was no coordinator for 12.3 s. Stand-ins did not
show it (`tests/cluster/measure_start.py`: ready in 7.4 s) until a real-time busy loop took 60% of the first keeper's core, standing in for
a slower core and its tunnel. Once handshakes come faster than they end, each has a thread, and etcd gets one share among hundreds.

| With that core, 1,000 stand-ins | First keeper's CPU | Coordinator after | Ready after |
|---|---|---|---|
| A handshake for each joiner | 4.1 and 5.2 s | 10.4 and 13.6 s | 14.6 and 17.5 s |
| A signed note for each, then a hello to the guide | 0.6 to 1.3 s | 2.1 to 3.5 s | 4.9 to 8.2 s |
| The founder also tells the guides where the catalog is | 0.7 to 0.8 s | 2.7 to 3.6 s | 3.5 to 4.6 s |

The wrong guess between the last two rows was that late guides were asleep in their back-off. A trace showed them asking all along: with
32 contacts, a machine searches for the catalog only every 5 s.

| Not built | Why |
|---|---|
| Found the catalog before serving the crowd | The handshakes would still follow, at 4 s or more |
| A quicker curve than the host's P-384 | It is the site's policy |
| An unsigned referral | A stranger could make itself a guide, and hold up a thirty-second of the crowd |
| A challenge before the note | Another round trip. A replayed note can only name a member's address, and whoever can replay one can drop packets too. |

**The tree's depth.** The relay test failed in CI, and in 7 of 15 runs under load. The suspects were stale process ids and torn output
from `ss`. Printing who spoke to whom showed neither: a machine under a relay had a child. The coordinator is usually a guide, and those
who waited for it took its links, which pushed other guides down a level with all who waited for them. Of 1,000 stand-ins up to 719 were
three links down. Newcomers now leave the coordinator's links to the guides for up to 5 s, and all are two down. A deeper tree is still
right, and load can cause one, so the test now allows a machine its own children and nobody else.

After a restart a keeper goes to its last relay. Going to its neighbours by name would have made a tree 125 deep.

## What starving 1,000 stand-ins showed

All on one 32-core host that others were using, at load averages of 200 to 700.

| Seen | Change |
|---|---|
| Four healthy etcd members were removed in two minutes, and the coordinator changed twice | The catalog's patience grows with the cluster too |
| A deposed coordinator called 966 machines at once, and took 96 s to learn that it was deposed | At most 128 calls at a time. That they caused the delay is a guess. |
| In 2 of 10 jobs on 125 and 250 stand-ins, a node was silent for 6 s and its healthy machine sat out | The accuser first calls that machine's keeper, and waits 30 s if it answers. Why the node stalled was not found. |
| `up` took 57 s | Folders are prepared 32 at a time: 17 s |

The next run of 1,000 had no suspect, no election and no change of holder, but the host had more free memory too.

With 48 machines on two cores, losing the coordinator never ended. Every keeper used its 4% share of the cores, and so etcd had no more.
The first guess was the calls to witnesses, and making those who hold no part of the catalog back off did not cure it. The larger cost was
the search for the missing holder: each machine greeted four of its contacts every 200 ms, which soon meant all of them. Now, in a
crowd, only holders search while one of them answers, and the others greet more slowly. Both changes were kept.

Wrong guess: that a first checkpoint which took over 20 s there showed a fault in the cut. With 70 stand-ins the cut took 6 s, and then
5 GB were written at once to memory never touched before.

## Losing a relay and the coordinator together

A partition of 10 of 100 stand-ins that took the coordinator also evicted five healthy machines. Each waited 5 s for the old coordinator,
then slept for up to 8 s to spare an election that was over, and missed its 10 s to rejoin. A longer deadline alone would hold up every job,
since none starts while a machine is suspect. So the coordinator's call to a suspect now says where it is, and ends that sleep.
In a cluster with relays an answer also earns another 10 s. The test for it failed in four runs of four before. It also found that a new
coordinator never called machines which had joined in the last tick of the old one, and gave them only 5 s.

That test later failed once under load, with a job that ran on one machine too few. It passed 128 more runs beside busy cores and disks, so the cause was
guessed from the code: `up` had returned before the last machine was in the catalog. Delaying that write by 1.5 s gave the same failure in 8 runs of 12.
A machine now counts as ready only once it is written, and with the same delay all 12 passed.

## The layout's size

An attempt's layout had an object for each domain and each checkpoint part, about 135 bytes a machine (calculated), sent to each of 32 children.
Names are in the order already, shapes repeat, and whoever loads a part has its manifest, so it is now under 40. Sending each child only its
subtree's rows would save no more than a third: every node needs every address.

## The program's way down

It went down a tree of fan-out 4, but each level waited for the whole file. On 32 one-core machines a new 6 MB program added 0.9 to
1.0 s over three levels. Relays now pass on bytes as they arrive; every receiver checks the whole.

## The allowance

The 2.5 ms a machine was reasoned, from a report that first contact can take seconds beyond 256 machines. The longest gap between heartbeats
among 1,000 stand-ins was 2.4 s, against the 2.7 s allowed.

## Idle cost

The aim of 1% of a core is missed by holders and by keepers with many children. An etcd with no peers and no clients takes 0.6%.
Five clusters of three ran side by side on a loaded host:

| Go's threads | Heartbeat | Batch commits | A member's CPU |
|---|---|---|---|
| 2 | 70 ms | 100 ms | 3.7 to 4.9% |
| 1 | 70 ms | 100 ms | 3.2 to 3.8% |
| 1 | 140 ms | 100 ms | 3.0 to 3.5% |
| 1 | 140 ms | 2 s | 2.1 to 2.8% |
| 1 | 1 s | 2 s | 2.0 to 2.4% |

So most of it was not heartbeats but the healers' own reads, two a second on each member. They now read every 1.4 s while all is well. With one
thread and heartbeats 130 ms apart, a member takes 1.8 to 2.1%, and losing the leader still stalls writes for about a second.
Getting under 1% would take slower elections. Keepers could also beat more slowly when idle, but `Silence` would carry those gaps into the
next job as patience; that was not built.
