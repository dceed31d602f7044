# What an empty job costs

**Problem.** An empty job took 95 to 260 ms from `submit` to the end of `wait`, and a cluster finished about 25 a second. The aims were 30 ms and 100 a second.

The rate is bound by CPU. These are milliseconds of CPU for one job with a program of 17 MB, on four stand-ins, from profiles of 30 jobs in a row. etcd adds about 29.

| | Before | After | Change |
|---|---|---|---|
| Handshakes, both ends | 41 | 13 | A command notes where the coordinator is, and a keeper's fetches reuse connections: five became two |
| Loading credentials | 10 | 6 | Once for each command, not twice |
| Keepers reading the program | 11 | 7 | A kept copy is read back, and no longer read before that too |
| A node's scan of its own code | 8 | 1 | Sixteen bytes at a time |
| All of commands, keepers and nodes | 145 | 86 | |

The two copies of a new job's files are also made at once.

**What is left.** Two commands must start, load OpenSSL and shake hands, which is 45 ms on a host whose policy asks for P-384. That alone is over the aim, and
overriding a site's policy is not ours to do. After that come six writes to the catalog and over a dozen syncs, each waiting for the one before.

| Not built | Why |
|---|---|
| Resuming TLS sessions | It needs secrets kept between commands, and still pays for the curve unless forward secrecy is given up |
| Accepting a job and starting its attempt in one write | It saves about 4 ms, and ties the queue to the copies |
| Trusting a program's last check | A disk may have changed it since, and that could change a result |

| Stand-ins; cores | Before, two runs | After |
|---|---|---|
| 1; 4, shared | 89, 66 ms; 22, 26 a second | 72, 64 ms; 26, 29 a second |
| 4; 4, shared | 135, 144 ms; 27, 24 a second | 124, 100 ms; 24, 31 a second |
| 16; 8 | 240, 244 ms | 181, 212 ms |

Both aims are missed.

## The aim for more machines

More machines should never make a job over 20% slower. [Version 0.2.0](../main-job/earlier-figures.md) **missed** that for jobs of under about half a second, because
starting and ending a job took 0.1 to 0.2 s longer on several machines than on one. `python3 bench/more_machines.py` repeats the measurement.

Simulator tests hold these within 20%: a serial loop, flat graphs of 0.2 to 500 µs tasks, a slow machine and thin links.
A place is obeyed even for a tiny task, so hints that scatter such tasks can still make a job much slower.
