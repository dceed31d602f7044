# A rehearsal for a thousand machines

## The questions, written before the machines were started

Stand-ins share their cores and pay nothing for a packet, so they cannot answer these. The machines have one core and two nodes each.

1. Does every stage of `bench/scale/many-machines` run as written, and how long does each take?
2. What share of the cores does one connected job keep, with and without a machine falling silent every 10 s, and where does the rest go?
3. Does a second machine for the last groups gain anything, once their packets cost CPU?
4. Do a hot value's bounds hold for one large system?
