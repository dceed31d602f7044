# The journal

Before you change a design, read why it is as it is. Each entry has one decision or measurement, with the options, the numbers and the wrong guesses, as they stood at the time. The manual in [docs](../docs) says what holds now.

Entries name releases by commit: e7665cb and 4e8ca06 are 0.2.0's two updates, 180993d5 is 0.3.0, and 6777516b is its update.

[bugs/](bugs) has a short entry for each bug, named after what went wrong. Search it for a symptom.

## Interfaces

- [c-and-fortran](interfaces/c-and-fortran.md): C and Fortran get numbered handles on arrays, and a mode that runs tasks twice.
- [code-after-run](interfaces/code-after-run.md): The code after `troth::run` runs once, and its exit decides.
- [continuing](interfaces/continuing.md): Old work goes on only after a requeue, or with `--continue`.
- [driver](interfaces/driver.md): A driver's tasks run in another process, and its log catches contradictions.
- [drivers-credit](interfaces/drivers-credit.md): A driver is held back only by its own backlog.
- [drivers-prologue](interfaces/drivers-prologue.md): Every process that runs a driver's tasks is given what `main` found before it made the driver.
- [files-on-resume](interfaces/files-on-resume.md): A resume compared the files that a job had used. That was later deleted.
- [first-use](interfaces/first-use.md): What tripped a new user, and the errors that now say so.
- [killed-children](interfaces/killed-children.md): A killed child's status never reaches its task.
- [launching](interfaces/launching.md): Keepers start over ssh, and under Slurm meet in a private shared folder.
- [limits-examined](interfaces/limits-examined.md): Which limits of the catalog and of security were left, and why.
- [no-check-for-the-users-word](interfaces/no-check-for-the-users-word.md): No check can replace the user's word for some variables.
- [outside-contracts](interfaces/outside-contracts.md): Our use of Slurm, OpenSSL, fsync and etcd, checked against their manuals.
- [python-client](interfaces/python-client.md): Python speaks to a `troth session` child.
- [recorded-environment](interfaces/recorded-environment.md): A job's environment is recorded, and not compared.
- [resuming-by-name](interfaces/resuming-by-name.md): Work is resumed by name, and a mismatch is refused.
- [stand-in-of-its-own-kind](interfaces/stand-in-of-its-own-kind.md): Tasks see a hollow file or a pipe in place of the standard input.
- [standard-input](interfaces/standard-input.md): The standard input is `main`'s, and then a future.
- [temporary-python-cluster](interfaces/temporary-python-cluster.md): A temporary cluster keeps its results if Python dies.
- [variables-as-an-input](interfaces/variables-as-an-input.md): Variables travel as an input, and stay out of the catalog.
- [what-cannot-be-told](interfaces/what-cannot-be-told.md): Five conditions, each with two worlds that look the same.

## The main job

- [baseline](main-job/baseline.md): The first measurements, from which the benchmark's work is frozen.
- [benchmark-design](main-job/benchmark-design.md): What each small benchmark measures.
- [bisecting-the-main-job](main-job/bisecting-the-main-job.md): A search for lost speed, which gave small clusters the lookahead.
- [cost-of-correctness](main-job/cost-of-correctness.md): What the fixes of 0.2.0's second update cost.
- [cost-of-eight-machines](main-job/cost-of-eight-machines.md): What eight machines cost on a fast network.
- [cost-of-the-fixes](main-job/cost-of-the-fixes.md): What the fixes of 0.3.0's update cost.
- [earlier-figures](main-job/earlier-figures.md): Earlier releases' figures.
- [figures-before-the-last](main-job/figures-before-the-last.md): The manual's figures before those of 0.4.0, with their targets.
- [headline-number](main-job/headline-number.md): Seconds to a durable result are judged, and not efficiency.
- [hlu-decomposition](main-job/hlu-decomposition.md): The H-LU's structure unfolds apart from its data.
- [hlu-placement](main-job/hlu-placement.md): How the H-LU's hints were chosen.
- [last-chain](main-job/last-chain.md): What the last chain waits for at full size.
- [last-figures-on-one-host](main-job/last-figures-on-one-host.md): Every target for one host and stand-ins, in turn with 6777516b.
- [last-figures-on-32-machines](main-job/last-figures-on-32-machines.md): Every target on real machines, beside 6777516b.
- [latency-across-machines](main-job/latency-across-machines.md): Where time goes between machines, and two cures that were kept.
- [main-job-together](main-job/main-job-together.md): Five changes, timed together.
- [running-twice](main-job/running-twice.md): The urgent chain is not run twice.
- [shrinking-round-trip](main-job/shrinking-round-trip.md): Why long jobs slowed down.
- [side-chains](main-job/side-chains.md): No change to the side chains paid.
- [where-the-time-goes](main-job/where-the-time-goes.md): An account of the time on real machines.

## Memory

- [eviction](memory/eviction.md): Values beyond the budget go to the disk.
- [eviction-speed](memory/eviction-speed.md): What evicting costs, and what cut that.
- [heap](memory/heap.md): The heap uses closest fit, behind threads' caches.
- [memory-budget](memory/memory-budget.md): Tasks are held back or blocked to keep the budget.
- [memory-limits-left](memory/memory-limits-left.md): Which limits were left, and why.
- [spared-inputs](memory/spared-inputs.md): A result never replaces an input.

## Placement

- [balancing](placement/balancing.md): Tasks without hints are placed, and not only stolen.
- [choosing-machines](placement/choosing-machines.md): Machines were chosen by their delay. That was later replaced.
- [comparing-machines](placement/comparing-machines.md): Machines that would give other bits are refused.
- [false-hunger](placement/false-hunger.md): Busy machines no longer ask for work.
- [fetch-ahead](placement/fetch-ahead.md): The H-LU fetches ahead of its rank tests.
- [following-quiet-machines](placement/following-quiet-machines.md): Urgent places go to the quietest machines.
- [foresight](placement/foresight.md): Jobs learn what to fetch ahead, with no hint.
- [idle-beside-queued-work](placement/idle-beside-queued-work.md): A victim lends a stolen task's inputs.
- [late-fetches-and-queues](placement/late-fetches-and-queues.md): No design against late fetches paid.
- [loops-that-come-again](placement/loops-that-come-again.md): Six irregular programs, measured without hints.
- [places-after-a-loss](placement/places-after-a-loss.md): Placed work stays with its values after a loss.
- [placing-by-chains](placement/placing-by-chains.md): A spawned graph is dealt out in chains.
- [programs-for-the-scheduler](placement/programs-for-the-scheduler.md): The programs on which the scheduler is judged.
- [rounds](placement/rounds.md): Small values cross a slow network in rounds.
- [steal-shares](placement/steal-shares.md): Thieves take shares, and a move is priced by all that follows it.
- [stealing-and-give-ups-on-real-machines](placement/stealing-and-give-ups-on-real-machines.md): Stealing and the quick give-up, measured.
- [stealing-by-finish-time](placement/stealing-by-finish-time.md): A task goes to whoever would finish it sooner.
- [the-unhinted-chain](placement/the-unhinted-chain.md): What delays the H-LU without hints.
- [unfolding-ahead](placement/unfolding-ahead.md): The H-LU unfolds ahead of need.

## Promises

- [attach-by-notice](promises/attach-by-notice.md): An earlier protocol made each step a put with a notice.
- [chains-and-batches](promises/chains-and-batches.md): Chains became cheaper, and share packets.
- [cost-between-domains](promises/cost-between-domains.md): What the path between domains cost, and why.
- [domains](promises/domains.md): The machine, and not the node, is the unit of sharing.
- [hot-values](promises/hot-values.md): A handle that has spread seven steps goes by the tree.
- [memo-and-dropping](promises/memo-and-dropping.md): A memo's entries are waiting tasks, and droppable work is behind a gate.
- [one-sided-promises](promises/one-sided-promises.md): Promises run over one-sided chains.
- [quick-network](promises/quick-network.md): A value leaves before its worker's next task.
- [remote-wait](promises/remote-wait.md): A remote wait's bookkeeping lies in its cell.
- [shorter-flights](promises/shorter-flights.md): Trials to shorten the main job's messages.
- [values](promises/values.md): Which types travel, and why a sent buffer is compared with a snapshot.
- [weaker-promises](promises/weaker-promises.md): An audit of promises that the manual had weakened.
- [whole-life-of-a-value](promises/whole-life-of-a-value.md): A cached copy keeps no futures alive.

## Recovery

- [blocks-and-histories](recovery/blocks-and-histories.md): Shared blocks are stored once, and long histories go to the disk.
- [cheap-cuts](recovery/cheap-cuts.md): Cuts became cheaper, and their price sets the interval.
- [checkpoint-cut](recovery/checkpoint-cut.md): Checkpoints use epochs, and files that never change.
- [cost-of-a-loss](recovery/cost-of-a-loss.md): What a loss costs one large job.
- [failure-domains](recovery/failure-domains.md): Copies and the catalog are spread over racks.
- [giving-way](recovery/giving-way.md): One final cut serves notice, retiring, growing, holds and priorities.
- [groups-after-a-restore](recovery/groups-after-a-restore.md): A group is the same wherever a restore puts its tasks.
- [keeper-checkpoint-copies](recovery/keeper-checkpoint-copies.md): Machines say which copies they have, and the catalog lists none.
- [keeper-suspicion](recovery/keeper-suspicion.md): Suspicion and election need no lease.
- [lingering-by-consent](recovery/lingering-by-consent.md): A task lingers only where its program says that it may.
- [lingering](recovery/lingering.md): A long task outlasts its attempt, and is known by its name and a hash.
- [one-set-of-rules](recovery/one-set-of-rules.md): Jobs and groups share one set of rules.
- [pending-cuts](recovery/pending-cuts.md): A restart may use a cut that only the coordinator remembers.
- [quick-give-up](recovery/quick-give-up.md): The limit of silence follows the longest pause seen.
- [repairs-on-real-machines](recovery/repairs-on-real-machines.md): Why repairs fell behind, and what changed.
- [rerun-or-roll-back](recovery/rerun-or-roll-back.md): Everyone rolls back, rather than rerun only what was lost.
- [restore-time](recovery/restore-time.md): Where a restore's time goes.
- [salvage](recovery/salvage.md): A machine with no dealings since the checkpoint keeps its work.
- [slow-disks](recovery/slow-disks.md): A disk is judged by what another machine's would have taken for the same work.
- [stall-under-losses](recovery/stall-under-losses.md): Why a job stopped saving while losses kept coming.
- [third-copy](recovery/third-copy.md): A third copy for small clusters only slowed cuts, and was deleted.
- [whose-fault](recovery/whose-fault.md): A machine's fault does not count against a job.
- [young-cuts](recovery/young-cuts.md): Cuts go on during a repair.
- [young-cuts-and-placing-on-real-machines](recovery/young-cuts-and-placing-on-real-machines.md): Young cuts and placing by chains, measured.
- [younger-cuts](recovery/younger-cuts.md): Files are copied as soon as they are written.

## Reports

- [dashboard](reports/dashboard.md): How a browser gets in, and where the data comes from.
- [explaining-waits](reports/explaining-waits.md): `troth why` reads without locks, and asks down the keepers' tree.
- [report-and-progress](reports/report-and-progress.md): How progress, advice and the critical path are found.
- [reporting-a-loss](reports/reporting-a-loss.md): What the report and the page say after a loss.
- [timelines](reports/timelines.md): One rule serves a catalog that has gone back.
- [tracing](reports/tracing.md): Traces are binary, with clocks aligned up the tree.
- [why-a-job-is-slow](reports/why-a-job-is-slow.md): Machines sample at the same ticks to divide a job's time.

## Scale

- [a-thousand-machines](scale/a-thousand-machines.md): On 500 machines, restores and the dispatcher are the limits.
- [busy-is-not-dead](scale/busy-is-not-dead.md): A node that only waits for a core is not unreachable.
- [earlier-scaling](scale/earlier-scaling.md): Large clusters' figures up to 0.2.0.
- [groups](scale/groups.md): A group is a function from one file to another.
- [job-news](scale/job-news.md): A job's news goes only to its machines.
- [keeper-level-triggered-control](scale/keeper-level-triggered-control.md): Keepers are controlled by state, and not by messages.
- [keeper-thousand-machines](scale/keeper-thousand-machines.md): What keepers needed for a thousand machines.
- [large-crews](scale/large-crews.md): Groups on many machines, where the last round costs most.
- [long-queues](scale/long-queues.md): What ten thousand jobs needed.
- [many-systems](scale/many-systems.md): Why many systems stalled on many machines.
- [one-core-machines](scale/one-core-machines.md): How the H-LU is placed on machines of one core.
- [rehearsal-for-a-thousand](scale/rehearsal-for-a-thousand.md): The large run, rehearsed on 64 machines.
- [scale-and-segments/](scale/scale-and-segments/): A folder of entries on a patch that did not land.
- [site-of-two-thousand](scale/site-of-two-thousand.md): What 2,000 machines ask of Slurm and the kernel.
- [slow-groups](scale/slow-groups.md): A group on a slow machine changes places with the leader.
- [small-jobs](scale/small-jobs.md): What an empty job costs.

## Security

- [addresses-and-doors](security/addresses-and-doors.md): A client with one port is tunnelled through that keeper.
- [dashboard-tls](security/dashboard-tls.md): The dashboard serves only TLS, with its own certificate.
- [rekey-recipients](security/rekey-recipients.md): New credentials go only to listed addresses.
- [retiring-and-rekeying](security/retiring-and-rekeying.md): How a machine is retired, and the key changed.
- [tls-and-the-host](security/tls-and-the-host.md): TLS does not follow the host's `openssl.cnf`.

## The solver

- [bem-admissibility](solver/bem-admissibility.md): Which blocks are compressed.
- [bem-arithmetic](solver/bem-arithmetic.md): It uses thin products, Gram truncation and inverted pivots.
- [bem-error-estimate](solver/bem-error-estimate.md): It estimates the solution's error, since residuals mislead.
- [bem-memory-traffic](solver/bem-memory-traffic.md): It is bound by memory.
- [bem-on-a-cluster](solver/bem-on-a-cluster.md): Why its H-LU scales badly, and what patches gain.
- [free-text](solver/free-text.md): Free text is never interpreted.
- [further-solves](solver/further-solves.md): A further solve needs no kernel.
- [loops-of-factor](solver/loops-of-factor.md): A plain loop of `factor` forms groups by stages.
- [remarks-in-any-language](solver/remarks-in-any-language.md): Remarks were judged by their form. That was later replaced.
- [solver-as-a-service](solver/solver-as-a-service.md): How it serves many solves, and sweeps deliver.
- [survey-lines](solver/survey-lines.md): Long, thin cells get a quicker path.
- [tables-with-one-reading](solver/tables-with-one-reading.md): A table is read in every dialect, and refused if they differ.
- [uneven-systems](solver/uneven-systems.md): An uneven system gets no verdict.

## Storage

- [catalog-eras](storage/catalog-eras.md): One handover moves and revives the catalog.
- [catalog-limits](storage/catalog-limits.md): What the catalog cannot promise, and why.
- [catalog-stalls](storage/catalog-stalls.md): How long the catalog stalls.
- [conditions-of-custody](storage/conditions-of-custody.md): Four bugs that no software can see became conditions.
- [copied-folders](storage/copied-folders.md): A copied folder is known by its birth time, and asked what it is.
- [custody-leads](storage/custody-leads.md): Leads on lost data that needed no fix.
- [damage-on-disks](storage/damage-on-disks.md): Whatever comes from a disk is checked.
- [deletions-catalog](storage/deletions-catalog.md): The evidence for each deletion by the catalog or a command.
- [deletions-machine](storage/deletions-machine.md): The same, for machines and launchers.
- [delivering-results](storage/delivering-results.md): How input reaches a program, and its result the user.
- [fencing-late-requests](storage/fencing-late-requests.md): Permits and leases make late requests harmless.
- [folders-and-batches](storage/folders-and-batches.md): Each source folder has one job, and compiles in batches.
- [large-data](storage/large-data.md): Large data stays where it is.
- [lasting-letters](storage/lasting-letters.md): Messages and emitted files outlast a cluster under `--resume`.
- [lives-of-an-id](storage/lives-of-an-id.md): A life, and not an id, names a job.
- [messages-and-emitted-files](storage/messages-and-emitted-files.md): Both are ordinary tasks, and are stored as results are.
- [missing-emitted-files](storage/missing-emitted-files.md): A file that cannot be emitted fails its job.
- [one-account](storage/one-account.md): One account says what needs a machine.
- [one-protocol](storage/one-protocol.md): There is one protocol, and no code for old programs.
- [results-set-aside](storage/results-set-aside.md): Only a deletion removes a done result.
- [site-timelines](storage/site-timelines.md): When a site's etcd begins a timeline.
- [stopped-folders](storage/stopped-folders.md): Stopped folders refuse a doubtful name, and honour a hash.
- [two-disks](storage/two-disks.md): Two copies need two file systems.

## Tasks

- [beside-another-program](tasks/beside-another-program.md): Idle workers sleep beside another program.
- [coroutine-compilers](tasks/coroutine-compilers.md): Coroutines need Clang.
- [coroutines](tasks/coroutines.md): Tasks wait as coroutines, and no stack migrates.
- [coroutines-keep-their-worker](tasks/coroutines-keep-their-worker.md): A started coroutine keeps its worker.
- [idle-workers](tasks/idle-workers.md): What an idle worker does.
- [long-and-stuck-tasks](tasks/long-and-stuck-tasks.md): Cuts pass a long task, and a stuck one is tried elsewhere.
- [loops](tasks/loops.md): What brought parallel loops near plain ones.
- [one-call-stack](tasks/one-call-stack.md): Keepers and the catalog make calls in one way.
- [random-weights](tasks/random-weights.md): Handles are counted by random weights.
- [tail-calls](tasks/tail-calls.md): A returned spawn is a tail call.
- [task-path](tasks/task-path.md): What a task costs inside one machine.
- [wakes-between-workers](tasks/wakes-between-workers.md): A setter wakes another worker's coroutine through a ring.
- [workers-on-one-core](tasks/workers-on-one-core.md): Why two workers shared a core, and what NUMA changes.

## Testing

- [ci](testing/ci.md): Planted faults became named points, and lint is cached.
- [coordinator-under-seeds](testing/coordinator-under-seeds.md): The real coordinator runs among modelled machines.
- [eased-tests](testing/eased-tests.md): Which tests were eased, and what became of them.
- [fault-campaigns](testing/fault-campaigns.md): What the campaigns found.
- [fault-harness](testing/fault-harness.md): What the harness missed, and the promises that it checks.
- [harness-races](testing/harness-races.md): Races in the cluster tests' harness.
- [groups-and-sites-under-seeds](testing/groups-and-sites-under-seeds.md): The coordinator's seeds get groups and a site's etcd.
- [independent-check](testing/independent-check.md): Each promise, what the clients' record covered, and what it did not.
- [simulator](testing/simulator.md): The simulator's design, and what it found.
- [size-of-the-code](testing/size-of-the-code.md): What made the code grow, what was deleted, and the price of deleting more.

## Transport

- [transport-bursts](transport/transport-bursts.md): Bursts keep off an urgent value's connection.
- [transport-detours](transport/transport-detours.md): A stalled path is passed by a third machine.
- [transport-encryption](transport/transport-encryption.md): Troth frames TLS's records itself, over OpenSSL's cipher.
- [transport-lanes](transport/transport-lanes.md): A busy peer gets more connections.
- [transport-large-clusters](transport/transport-large-clusters.md): How 2,000 peers share few descriptors.
- [transport-resumable-streams](transport/transport-resumable-streams.md): A stream outlives its connections.
- [transport-threads](transport/transport-threads.md): Every worker drives the transport.
- [transport-urgency](transport/transport-urgency.md): How much may be ahead of an urgent send.
