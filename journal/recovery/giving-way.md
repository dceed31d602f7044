# One final cut for notice, retiring, growing, holding and priorities

## The problem

SIGTERM was a crash. Notice to two partners of eight sent a job to its root, and notice to three holders stalled the catalog. Retiring four machines took 19 s and four or five attempts.
A job of half a second waited 25 s behind a long one. Growing and retiring stopped at an ordinary commit, and dropped all that had been done since its cut.

## Options

Only the chosen ones were built, so the comparisons are reasoned.

| Question | Chosen | Against the others |
|---|---|---|
| When do workers stop? | When their keeper hears of it | Stopping at the next epoch would repeat not even one task, but first waits for a commit with the cores busy. A pause lapses after 1.5 s of draining, since a blocked task may need others to run. |
| How does the checkpoint leave a machine? | It is committed where it is, and its parts are then sent to whichever machines need them | Copying the final cut straight to machines that stay does nothing when the cut fails, or for a job that is held. It would also make an urgent job wait for a whole copy and not only the newest files. |
| How does a machine know to accept parts? | An order in which no machine works | A request from the coordinator could arrive after the next attempt had begun, and delete its files. The board has an order already. |
| A coordinator with notice | Cuts every job, starts none, and resigns | Restarting jobs first costs a second attempt, with work lost, at the election. Adopting running attempts would spare the jobs on other machines, and is not built. |
| The catalog | Adds a member, and then removes one | Stopping holders in turn, as `retire` does, leaves it one short each time |
| Backfill | Later jobs start at once, and give way when the earlier can start | Reservations need run times, which nobody knows |
| Starvation | A turn of a minute for the oldest waiter | Priorities that grow with age let a job that has queued for an hour outrank an urgent one for good |

Sending parts replaced the hand-over to a spare, fetching from a spare, taking benched machines back to look for a checkpoint, trying the program first, and leaving retiring machines one at a time.

## Figures

Stand-in machines on four cores of a shared host, one run each.

| Case | Before | After |
|---|---|---|
| Notice to two partners of eight | From the root | They stop in 2.1 s; the job runs again 0.9 s after the signal |
| Notice to three holders, the coordinator among them | Stalls until `forget` | They stop in 9.8 s; one new attempt |
| Four of seven idle machines, with three holders | Stalls until `forget` | 5.3 s, and every result is kept |
| Retiring four of eight | 19 s, 4 or 5 attempts | 3.8 s, one new attempt |

## Wrong guesses

- I expected an election to follow a resignation at once. It took 3 s, which the second row includes: keepers wait that long for a parent that has lost the coordinator. One that resigns now drops its children.
- Removing a member only while all were known to work let the catalog grow to nine, since a new member says so only later.
- A machine that had left the list was no longer called, so it could not return once all that it knew had gone. An old test found that.
- A job can end during its allocation's final cut. That deleted its checkpoint, with nobody left to take the result, and the next allocation may also begin before the cut is over.
- After `down` and `up`, a held job claimed its last machines as any job between attempts does, and no other job ran.
- A pause from each machine's own keeper is not enough. Domain 0 cuts at once, and a machine that hears later runs tasks after the cut.
  `medium` repeated at least 83 tasks of 2.5 million at a Slurm requeue, and none at the time limit, though both send SIGTERM. With one keeper of four stopped for 0.5 s, each of four holds of `relay_race` repeated 2 to 4 legs.
  The cut's first wave now pauses a domain too, but for only 1 s unless its keeper follows: a cut that is called off may never reach that keeper. The same four holds then repeated none.
- A keeper died of SIGSEGV under `troth-chaos medley`, 0.1 s after notice to two others, while its job ran as groups. The copier then freed a partner's streams under a waiting thread whenever the partner changed.
  That was first ruled out, since the coordinator had logged no change of spare. But a group changes its partner at a notice too, and logs nothing. There was no backtrace, and 15 aimed faults did not repeat it, so this is the likely cause and not a proved one.

## What growing waits for

A machine that was added to 32 was in use by `medium` after 11.1 s, against a target of 10, with all 33 on four shared cores. The parts were not timed apart.
A job first runs for as long as its last restart took, then waits 2 s for further machines, cuts, and restarts. That machine came just after a restart, which took 7.5 s with its `hold`, `down` and `up`.
The first wait keeps restarts from taking most of a job's time, and the second makes one restart of several, so both stay.

## Notice, growth and turns, in 0.4.0

| Who has notice | What happens |
|---|---|
| Any machines, while two others stay | Those that get it within half a second of each other drain together, and each job on them starts one new attempt |
| The coordinator | Every job makes a final cut, and another machine takes over |
| All but one | That one gets everything. The catalog then waits until another returns, or for `troth forget`. |
| All | Every job and group makes a final cut, and all stop. Nothing moves. |
| Any, while too few of those that stay are up | They wait for those to return, until the grace is over. A machine that left with notice is not waited for. |
| A keeper with no working coordinator | It waits for one until the grace is over. If it keeps no file and does not hold the catalog, or all had notice, it waits 10 s. |

A job takes machines that have been free for 2 s, once its attempt has run for as long as it took to start.
If that start took up to 5 s it takes even one, unless its progress shows that it will end within four times that.
Otherwise the machines must save twice the start's time. A job that gives no progress is taken to be half done.
Running tasks would start again, so the time that the oldest has run is added to the start's.
A job that keeps losing machines, less than a minute apart, gets all free ones at its next loss. So it grows sooner only if that would pay by then.

- No job starves. Once the oldest waiting job has waited ten minutes, and one that was submitted later still goes ahead of it, it goes first until a minute after its next checkpoint.
  A job that keeps losing a long task to others, and finishes none, counts as waiting all the while. Its turn is longer by twice the most that the task has run, or until a task ends.

A copy that is deleted or changed is replaced within seconds, or longer if hundreds of jobs are held. All are read from their disks every six hours, and whenever a holder goes.

A machine that is down leaves the list once a machine with a new name has joined in its place, or once one coordinator has seen it down for an hour.
Each newcomer replaces one machine that was down or had notice when it joined. If the machine returns all the same, it is a member again: the cluster goes on calling the latest 256, in case all that they knew have left.

It stays listed while it holds the catalog, while a result, input or checkpoint that it had lacks two other copies, while a job waits for absent machines, and while fewer than two machines are up.
`troth rekey` needs `--force` only while a dead machine is listed.
