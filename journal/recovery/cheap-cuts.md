# Cheap cuts

## The problem

A loss repeats the work since the last cut, so cuts should be young. But at 6777516b a cut with no bytes had been measured at 25 ms of each machine's CPU, and each saved byte was passed over 18 times.
The price that sets the interval left the first out. And an H-LU that lost a machine every second saved nothing.

Unless they say otherwise, figures are CPU times from four cores of a host with a load of 50 to 300. The builds took turns, and "before" is the parent commit.

## Bookkeeping

`bench/losses.py --losses 0 --megabits 0 --machines 4 --calm 8 --interval-ms 50 -- tests/chaos_job clock 1 100000 1 20` gives the keepers' CPU for each machine and cut. It includes about 0.8 ms of what they do anyway.

| | ms, three runs |
|---|---|
| Before | 8.5, 8.5, 8.2 |
| Indexes in memory, one hash in the audit, and two folders synced in place of four | 6.7, 6.7, 6.8 |
| And no `fs::path` for each file that is looked for | 6.2, 6.2, 6.1, but beside 7.9, 7.7, 7.7 for the first row. So that shows no gain of its own. |

**A wrong guess** was that handshakes and indexes were most of it. The largest term, at 30%, was the audit, which reads the whole program at every cut and hashed it twice. This program has 10.6 MB, and `troth-hlu` 25.
The handshakes in that profile were the coordinator's checks of links, which have nothing to do with cuts. Cuts paid for their own only when they were over 3 s apart, which is now 25 s. That gain was not timed.

What is left is the audit, at 0.16 ms a MB, and about 4 ms of JSON, system calls and threads. The keeper tells domain 0 both, and the price counts them.
That matters to a job with a large standard input, which is audited too: 1 GB was read again as often as every 0.7 s.

| Not taken | Why |
|---|---|
| Audit only if the file's times have changed | Decay changes no time, and a checkpoint of a damaged program is a wrong answer. |
| Audit only the segments that are loaded | A program may read its own file. |
| Map the program in place of reading it | A read error or a cut file would kill the keeper. |

## Passes over each byte

Three are gone: the read for the file's hash, which is now taken as the file is sent; the partner's hash, which nothing used; and one of Asio's copies. Records go out 256 KiB at a time, and those that have come are read with no handler.
Each record is still checked when it is loaded, TLS checks the way, and the part has the hash of just the bytes that its partner got.

| Two machines, with `--interval-ms 1000 -- tests/chaos_job hoard 1 1000000 128 2` | Keepers' ms a machine and cut |
|---|---|
| Before | 248, 251, 229 |
| After | 209, 210, 221 |

**So 15 passes are left, and the gain is 12%.** Counting passes misleads. In the profile, the cipher had 18%, the kernel's copies 14% and fresh pages 8%, while all copies in TLS and Asio had 5%, since they stay in the cache.

| Not built | Why |
|---|---|
| OpenSSL directly on the socket | It would save three of those cheap copies, and make two or three system calls for each record. |
| `O_DIRECT` for the partner's copy | It saves the fresh pages. But the copy would wait for the disk, and an heir would load from a cold one. |
| A hash from the node | It would also save a lone machine's read, but files that are taken by a second name would have none. |

## The interval

The shortest interval was 0.7 s, and a job heard of losses only with a commit, and only of its own. Now each attempt hears at its start, from the record that the [quick give-up](quick-give-up.md) keeps, and the floor falls to a fifth of the time between losses.
Machines that go within 0.4 s of each other count as one loss, or a rack would look like a storm. The rate is scaled by the job's share of the machines, so that small jobs in a large cluster do not pay for losses that miss them.

`bench/losses.py --machines 8 --megabits 0 --losses 20 --period 1 --replaces --first-cuts 0 -- bin/troth-hlu --unknowns 49152`:

| | Commits in 20 s | Tasks that the last attempt loaded |
|---|---|---|
| Before, one run | 1 | 11,437, the same from the sixth on |
| After, three seeds | 22, 20, 20 | 65,326; 61,783; 56,812 |

Late attempts save less, as their [repairs](stall-under-losses.md) near a second.

**The special shares stay.** That for a job which follows the quiet machines [gained 6% on real ones](../promises/shorter-flights.md), which stand-ins cannot show.
That for a lone machine saves up to 0.8% of its cores by its very terms, and dropping it could only slow a calm run. Neither was timed again.

**A calm run is no slower.** `medium` on 8 × 4 stand-ins of a quiet 32-core host took 33.4, 30.5 and 30.2 s before all of these changes, and 30.8, 30.3 and 30.1 with them, in turn and with 14 to 17 cuts.
The first pair ran while that host was busy. So no gain shows there either.

## Restores

Files were loaded on every core already. But one thread then checked and sorted the blocks' names, walked all cells to see which spaces were in use, and gave up a reference to each block and cell.
The table of blocks is now in 64 runs, the cells' buckets are released in runs too, and a space is marked as its first cell is kept.

| 300,000 values of 2.3 kB, on one machine of four workers; ms of CPU by `perf`, three runs | On one thread | On the four |
|---|---|---|
| Before | 120, 98, 120 | 444, 429, 485 |
| After | Under 25 in each, of which about 4 are the process's start | 540, 578, 646 |

The sum rose by about 8%, and wall times on that host showed nothing. Restored tasks are still queued by one thread, and claims still walk the linked cells on one:
both use the housekeeper's own counters and port, so sharing them needs the workers themselves.
