# The dashboard: the way in, and where its data comes from

## The way in

The dashboard had to be behind the cluster's credentials, which are a private authority and a client certificate. A
browser can use those only after the user imports both, and that certificate can run any program. Three ways were
considered. Only the last was built; the comparison is reasoned, not measured.

| Way | Why not, or why |
|---|---|
| Each keeper has a second, plain port with a token | The token crosses the network in clear, or the port is on loopback of a compute machine that the user may not be able to log in to. The page dies with that machine. It is one more port for every keeper, watched or not. |
| The keeper's TLS port lets callers in without a certificate, for the page only | The handshake that guards running programs would have an exception, and browsers would still warn about the authority. A second, read-only certificate does not work either: etcd accepts anything that the authority signed. |
| The keeper serves HTTP to holders of the certificate, and `troth dashboard` is a door on loopback | No new port and no exception. The door is an ordinary client, so it already finds each new coordinator. The price is a process that the user keeps running. |

A keeper tells HTTP from its own frames by the first byte: a capital letter there would be a length of over a gigabyte.

Loopback is open to a host's other users, so the door has a token. It is not a cookie, because browsers send cookies to
every port of a host, including another user's. It is not derived from the credentials, because a tab that is left open
would then send a lasting secret to whoever next takes the port. The command does not start a browser, because the link
would show in `ps`.

## Where the data comes from

| Data | Considered | Chosen |
|---|---|---|
| Each node's activity | In the tallies, which go up three times a second and would then grow with the cluster even unwatched. Or the command asks every machine, which is a TLS handshake a machine a second and waits on dead ones. | A question down the existing tree, on demand. Each relay waits two thirds as long as its parent. |
| History | In the catalog, which is a synced write for each event. Or in the coordinator's memory, which is lost at the moment that people look. | Every keeper derives it from the board and the pulse, which it gets anyway. The pulse gained two numbers, and an idle order a reason. |
| Task rate | Differences of totals in the page. Nodes report every 0.45 to 0.5 s, so a window of a second holds two reports or three. | Each keeper divides by the time between a domain's own reports, and rates are added. |

History has 600 spans. The first idea was to halve the detail of the older half whenever it fills. On paper that squeezes
all but the last twenty minutes into one span, since old spans are halved again each time. Merging the pair that is shortest
for its age gives spans under 4% of their age over a whole day, which a test checks.

## Measured

The idle coordinator's share of a core, before the dashboard existed and with it unwatched, side by side for 20 s on a
machine with a load average near 70:

| Machines | Before | With it |
|---|---|---|
| 1 | 0.13% | 0.13% |
| 4 | 0.84% | 0.72% |
| 40 | 4.03% | 3.91% |

So it adds nothing that can be seen, but a coordinator with 32 links is well over the aim of 1% with or without it.
[The earlier figures](../main-job/earlier-figures.md#the-cost-of-the-dashboard-020) have the cost of watching. With one keeper of five stopped by SIGSTOP, one refresh took
0.84 s. With the coordinator stopped, one took 4.6 s, and the history was whole afterwards.

## What using it showed

- Makers' names in the H-LU were mostly template arguments, and filled the panel. The page drops them.
- An attempt that stopped so that a returning machine could join was drawn as a failure.
- An election was listed after the attempt that it had started, because it was noticed at the next tick.
- The first version had the coordinator describe every job each second, and then kept forty.

The page was looked at with 4, 64 and 2,000 real nodes, the last on 40 machines. Layouts of 250 to 2,000 machines were
tested only with made-up data.

## Paging, and what a loss cost

Ten of 30 jobs could not be reached. Sending every job and paging in the browser would cost 600 bytes a job each second, so the coordinator chooses the page and does the search.
The wish travels as JSON in a header. A query string would have needed a decoder that the oldest Boost we build with lacks.

A loss's cost is worked out in the page from the job's `history`, and not noted by the keepers. So it outlasts them all, and it also gives the reason for an attempt that ended with its coordinator, which no keeper hears.

A new coordinator cannot know when a machine died while there was none, so the event gives the whole stretch. Testing that found another fault: a restarted machine that won the election asked the others for their history once,
before the only survivor had attached. The page then said that all three had just joined. It now asks again whenever the members have changed.

## The page in 0.4.0

| Part | What it shows |
|---|---|
| Figures | The task rate, the busy workers, memory and what has gone to the disk, and which machines are down, draining, drained or retiring |
| Timeline | All jobs' task rate and memory, a mark for each checkpoint, and a line for each failure, election or time with no coordinator. Point at it, or tap it, for figures. |
| Events | Machines that come and go, elections, times with no coordinator, why each attempt or group stopped and what that cost, and groups that give way. It keeps 200, and drops the starts of attempts first. The last 50 jobs to fail are listed besides, and so are the costs of the last 50 that restarted. A loss while there was no coordinator is dated to the start of that time. |
| Nodes | A cell for each node, in a block for each machine. Point at one for its figures. The legend names the least and the most loaded. |
| Where the time goes | The report of the table's first job, which a search chooses. A running job's is renewed every 5 s, and needs `troth dashboard`. |
| Hottest promises | Up to eight promises with the most readers now, by label and by the task that made them. Nodes sample their promises, so counts are estimates and a short-lived promise can be missed. |
| Jobs | All of them, 20 to a page: those that run, with their progress, those that are held or wait, with whom they wait for, and the latest to end. One that has run, and now waits for machines or for other jobs, is queued. A job with groups has their counts, and one that failed has its whole error. The search looks in ids, states, commands and errors. Without a coordinator the table stays as it last stood, and says so. |

| Colour the nodes by | Meaning |
|---|---|
| Busy | The share of the workers' time that went into tasks. |
| Tasks/s | Tasks finished, over the last half second |
| Ready tasks | Tasks that wait only for a worker. A dark node beside pale ones has work that nobody is taking. |
| Memory | The share of the budget in use. Nodes that share memory have the same. |

Scales adapt, so read the legend. Each keeper remembers history since it started, in memory, with less detail as it
ages. The page shows the longest that any keeper has: it outlasts an election, but not a restart of the whole cluster.

| The event says | Meaning |
|---|---|
| running again after | The pause: from the lost machine's last word, or from when the last coordinator fell silent, until every node ran again. If no keeper saw the loss, it is counted from the checkpoint, and said to be "at most". |
| tasks kept | The whole job's, with those of its groups |
| the … since its checkpoint to do again | From the checkpoint to the start of the pause |
| nothing to do again | The attempt ended with a final cut, as for a hold or a drain |
| … to do again, of a group | The tasks that it had finished since its own checkpoint |
| there was no coordinator for | No keeper that answers now heard one, for over 2 s. A keeper that was only cut off itself makes no such event. |

Until somebody looks, no node's figures leave its machine. Then one question goes down the keepers' tree and one answer
comes up each link, at most twice a second however many are looking. A machine that has not answered within 0.8 s has no reading.

A refresh grows with the history, up to 600 points and 200 events. `tests/cluster/dashboard/measure.py` measures the coordinator's share:
[in version 0.2.0](../main-job/earlier-figures.md#the-cost-of-the-dashboard-020), watching 2,000 nodes took about 1% of a core and 34 kB/s.
