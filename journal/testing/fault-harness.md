# The fault harness could not see etcd

`troth-chaos` found a machine's processes by an environment variable. The keeper gives etcd an almost empty environment, so
killing etcd did nothing, and etcd ran on while its machine was paused. More than a thousand passing runs hid this, because a
fault that does nothing breaks no promise.

It showed only when `random:4` and `random:9` broke off under load: a file of etcd's vanished while the harness copied the
disk of a machine that it believed frozen. The first guess, that freezing had timed out, was wrong. Counting the live etcd
processes that had the variable (0 of 33) settled it.

The harness now finds etcd by the folder on its command line. With that, 265 fresh runs with 42 kills of etcd broke no promise,
and both seeds are tests. Earlier runs say nothing about etcd being killed or paused; `tests/catalog` covered that on its own.

## Nor did it reach long paths

Nodes open a second lane only when the round trip is over 300 µs, and the harness's bridge is far quicker, so no run had
used one. The development machine's kernel has no `netem`. A process now reads each machine's frames from a packet socket and
passes them on late. At 1,500 bytes a packet it carried about 15 MB/s on a loaded host, so it raises the packet size.

Two first drafts passed without testing anything. A stranger that used the `troth` command with other credentials was stopped
by its own check of the keeper, so it now speaks TLS itself and checks nothing. And `slow_machine` killed its node only after
the job had ended, which showed as "0 of them restarted".

## A deleted job's logs

`reused_id` failed in eight runs of eight. A machine that was away during `troth delete` kept `logs/JOB`, and `troth logs` showed
those lines as the next job's with that id. Results were right, since checkpoints carry a random token. The folder now notes when
its job was submitted. Naming the folder by that time would have been simpler, but would have orphaned the logs of existing clusters.

## Crashes that a restart hid

Reading the keepers' logs for fault signals failed 3 of 166 runs in which every client had seen the right result. On a full disk
`fmt::print` throws, so a node that meant to exit aborted. A failing program run with `2>/dev/full` showed it: status 134 before
the fix, and 1 after.

## The promises that it checks

| Name | Promise |
|---|---|
| `G1.*` to `G9.*` | That guarantee. `G8.in-time` gives a running job 45 s beside a half-broken machine, and a new one 30 s. |
| `keeps-work`, `places`, `groups.alone` | Saved work is not repeated, survivors keep their places, and a loss stops only its own groups. |
| `hold`, `order`, `machines` | A held job runs no task, and jobs begin in turn and keep to `--machines`. |
| `forget`, `retire`, `set-aside`, `full-disk` | Machines can be removed, results outlast a restored catalog, and jobs end beside a full disk. |
| `chain.*` | A job whose file another reads cannot be deleted, and its failure is named. |
| `no-eviction` | Load and long tasks get no machine given up. |
| `driver`, `no-pile`, `cleans-up` | A long coroutine's memory stays flat, and checkpoints neither pile up nor outlast the job. |
| `ended.final`, `cancel`, `delete`, `wait.exit`, `history`, `report`, `watch.*` | What commands say of a job is true, and does not change once it has ended. |
| `access`, `one-coordinator` | Commands need the credentials, and a term has one coordinator. |
| `starts`, `exit`, `keeper.stays`, `nodes.stay`, `run.complete` | A cluster forms, no command, keeper or node crashes by itself, and the run finishes. |
