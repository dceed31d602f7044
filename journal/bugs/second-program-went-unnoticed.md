# A script's second program never ran, and its job was done

It was a known issue. Python's `subprocess` closes descriptors, so a second Troth program could not tell its keeper that it had been refused. If the script ignored its status, the job had the first's result.

**Fix.** That program leaves a file beside its launch, and the keeper fails the job if the file is there when the script ends.

A model testing that fix gave the program a log, which took the socket's number and hid the loss again. The launch now has the socket's inode.

**Test.** `second_program_test`. **Cost.** One `stat` for each job.
