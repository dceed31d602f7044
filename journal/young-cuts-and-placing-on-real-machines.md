# Young cuts and placing by chains, on 32 real machines

## The questions, written before the machines were started

The simulator is fitted, and stand-ins have no round trips, stalls or disks of their own, so neither can answer these.

1. Does `tidewell` keep its pace with a machine lost every 10 s, and does every attempt save new work?
2. Does a job outlast a power cut on every machine, just after a young cut?
3. What do 32 machines gain over one on the programs that nobody tuned on, and what is left of the unhinted H-LU's gap?
4. Has the hinted job's time or memory changed?
