# A thousand machines

## The questions, written before the machines were started

[The rehearsal](rehearsal-for-a-thousand.md) had 64 machines, and [the largest run](large-crews.md) 500. Stand-ins share their cores and pay nothing for a packet, and one host runs out of threads at 1,000.

1. What share of 1,000 cores does one connected job keep, with and without a machine falling silent every 10 s? We expect 55 to 65%, and 30 to 40%. Is that more than 6777516b keeps?
2. Do 4,000 systems keep 80%, and do the batches that grow with the crew lift tiny systems from 54%?
3. Does a hot value reach 8,000 readers within twice a plain broadcast's time, and do its bounds hold?
4. How soon is a silent machine given up, and is a healthy one ever?
5. What does the coordinator take of its core, and how long does a job take to start?
6. At what pace does `tidewell` go as one system? 494 machines took 37 s for a thirty-second of it, so we expect it to need over 1,000 s.

**The 1,000 were refused again: no more than 500 were to be had.** So the same questions go to 500 machines, with four nodes each, which keeps 2,000 nodes.
