# How long the catalog stalls

The aim: about a second to start, about a second after losing etcd's leader, and no election from load or a 100 ms spike.
Times are from tests/catalog/measure.py on a 32-core EPYC virtual machine that others were loading (load average 10 to 60).

## Elections

Heartbeats are 70 ms apart and the timeout is 700 ms, with pre-vote. etcd's tuning guide asks for a timeout of ten round
trips, so that allows for 70 ms all the time. Only this setting was tried. The kernel here has no netem, so spikes were
stood in for by pausing the leader: 20 pauses each of 0.1, 0.3 and 0.5 s caused no election.

## Retrying a write

etcd drops a write that was on its way to a dead leader, and the client hears nothing for seconds. Sending it again
is unsafe: the first may still land, and a condition that a key is absent can hold twice. So each commit also replaces
a receipt key, on condition of the receipt before. One try lands at most, and a later one reads its outcome.

| Retries | Leader of three killed | Paused | Leader of five killed |
|---|---|---|---|
| One at a time, given up after 300 ms and a quarter more each time | 1,236 ms | 1,214 ms | 1,229 ms |
| A new try every 200 ms, with the earlier ones left open | 849 ms | 1,018 ms | 842 ms |

Medians of ten. The first row measures the client's timer more than the election. Leaving tries open also lets a slow
cluster answer at all.

## Starting

Five members usually started in 0.45 s, but often in 4.3 s. Restarts of three had a like 2 s. The first guess was a busy disk. etcd's
log was silent for the whole gap, which was a second for each other member. That fits a founder asking the others whether
the cluster has begun, with a timeout of a second, while they listen but do not yet answer. Now the member with the first
address starts alone, and the others follow when it answers. Twenty starts of five then took 0.44 to 0.91 s.

`--strict-reconfig-check` is off. It refuses changes until connections are five seconds old, and learners make additions
safe without it. The healer checks a removal itself.

## Idle cost

Three threads that polled every 50 ms and greetings five times a second cost a keeper 1.5% of a core or so. Sleeping
until there is news brought a holder to 0.3% and any other machine to 0.06%. etcd itself took 3 to 4%, [later halved](../scale/keeper-thousand-machines.md#idle-cost) with a slower heartbeat.

## Size

History is compacted every 30 s. Under 1.1 MB/s of writes for two minutes, the database levelled off at 75 MB and the
folder at 255 MB. A restart of all three then took 2.8 s.
