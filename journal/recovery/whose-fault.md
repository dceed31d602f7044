# A job's fault, or a machine's

Every failure used to count against the job. One machine under `ulimit -v` failed five queued jobs in a second, and a 3 s pause failed
any job that filled over half of the memory.

**Starts, deaths and crashes.** The obvious cure is to bench the machine at once. But then one broken program benches the whole cluster, machine by
machine, and the next job starts on whatever comes back first. So the suspicion belongs to the job: it goes on without the machine, and only when it has advanced elsewhere does the
machine sit out for everybody. A program that starts nowhere fails after three attempts on a small cluster and eight at most on a large one, and benches nobody.

**Memory.** A lost part that would crowd its adopter is shared out. Parts are not stored by shard, so each machine that takes a share is sent the whole: the fewest shares win, at 75% of the budget with up to 8, then 85% with 16, then 95%.
Those sizes are estimates, so the coordinator does not give up on their word. It tries, and waits if the attempt runs out, which costs one restore
and works for programs of every release. An attempt with every machine can still run out where an undisturbed run would not, because its checkpoint was made
on fewer. Going back to the root once makes the last attempt the undisturbed run, so the error is then the job's own. In `pause_kills_job`'s shape (three machines, 70% full,
a pause of 3 s) a job of 7.1 s took 11.9, 12.4 and 13.9 s on a busy host, where it had failed.

**A hung disk** was invisible, because the keeper's loop never waits for one and so kept answering "still working" for ever. A thread now sets a folder's time every second.
A probe that synced would also catch a device that takes writes into the cache and never finishes them, but would wake every idle disk and wait behind checkpoints, so real syncs
are timed instead. The keeper's own log had to leave the loop too.

**Links that pass only small or old traffic.** The tree's links prove neither that a machine takes connections nor that it takes full packets. Checking all pairs does not scale,
so only the catalog's holders check the coordinator, every 5 s, and the coordinator checks a machine only after a call to it has failed, or it has been lost twice in 20 s. (Without the second, a machine that dropped large packets joined, missed the board and left, every 2 s, and held up a job for good.) Two rules keep a half-broken *follower*
from deposing a sound coordinator: a second keeper must confirm the break, and a keeper that hears silence stands only if it has a sound link to someone. The first version let a deposed
coordinator rejoin at once, and give the job's root to itself: the result was then out of reach, and the job took 41 s in place of about 20.

**Output.** Polling file sizes and punching holes needs no change to the nodes, but a task prints tens of megabytes between two polls, which is all the room that the catalog may have.
`RLIMIT_FSIZE` would cut checkpoints too. Named pipes give a hard bound, and programs of older releases open them as they opened files. They cost the keeper a descriptor for each node. A trace stays a file
that the node bounds, since large writes to one pipe from several processes would interleave.
