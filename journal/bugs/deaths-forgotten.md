# A new coordinator forgot where a job's nodes had died

A job leaves a machine on which its nodes die three times. The catalog had only the total, and a coordinator that retires
resigns just when an attempt stops. So if three kills took longer than the half second in which retirements gather, its
successor counted from nothing. The test of that failed in 1 run of 6 on a loaded host.

The job's record now has the machines of the first 32 deaths since its last checkpoint. The unchanged test passed 16 runs
of 16, four of them with the change of coordinator between two kills.

A failed start, a lack of memory and another build are still forgotten. One attempt finds each again.
