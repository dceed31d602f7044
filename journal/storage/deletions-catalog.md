# What the catalog, the keeper's start and the cluster commands delete

The rule: delete only on positive, current evidence, and only what Troth made.

| Where | What | The evidence |
|---|---|---|
| `Replica::take_seat`, as a founder | The old `records`, and every other `etcd-*/` | The new table is synced first. It came from the newest copy of every voter, or of those left after a `forget` that [was not refused](../bugs/refused-forget.md). |
| The same, as a learner | The same | A working quorum has just added this member, and [a stale side cannot](../bugs/forget-through-a-stale-machine.md). |
| The same | `offers` | The seat is about to be used. |
| `Replica::drop` | The `records` of a mirror whose disk is full | Both holders of a later era have just synced the records, or been heard in their seats. |
| `SiteCatalog::disown` | Progress records in a site's etcd | It lacks a confirmed write. They hold no data, and the erasure is conditional on it being that etcd. |
| `SiteCatalog::write_back` | Records that a snapshot brought back | The coordinator, which every machine follows, had erased them. |
| `CopyFile::save` | `records.spare` | `records` is about to hold the same table, in an era with other holders. |
| `CopyFile::mend` | A damaged or old `records` | It is replaced by the table in memory. A file of another cluster or version is left. |
| `EtcdLauncher::recover` | `etcd-reader/` | It is this function's own copy. The log that it reads is never changed. |
| `EtcdLauncher::is_full` | `trial/` | It has just made it. |
| `ChildProcess` | The last run's `etcd.log` | It holds only messages. |
| `EtcdStore::mend` | A damaged value | A sound one of the same revision is in hand, and the write is conditional on it. |
| `run_keeper`, `Keeper::run` | `work/`, `stop` | The keeper holds the folder's lock, and [the folder is a keeper's](../bugs/keeper-erases-folders.md). No attempt outlives its keeper. |
| `Keeper::run` | Its own folder under `--checkpoint-dir` | The kernel finds it empty, or the cluster was leased and has ended. |
| `Election::keep_up` | `guide` | A hint, which the tree has just outdated. |
| `rejoin_through` | Nothing, though its new cluster may release files | [Links to them are kept](../bugs/upgraded-clusters-confused.md). |
| `Credentials` | A draft, `.next`, `.old` | Its own names. The old set goes only once the new is in place and synced. |
| `save_config` | Damaged settings | [The spare's checksum holds](../bugs/damaged-settings.md). |
| `prepare_keeper` | `retired` | The operator named the machine in `--hosts`. |
| `start_keeper` | `address` | It is written again when the keeper listens. |
| `rekey` | `rekey/machines`, `old` and `new` | Every machine answers to the new set, or `--force` was given. Other files in that folder are left. |
| `retire` | `retiring-NAME`, the host's line in `hosts.json` | The keeper has stopped after the coordinator said that nothing needs it. Its folder is left. |

A coordinator releases files by what the catalog lists, so the catalog must never answer from old data: see [a site's etcd](../bugs/site-etcd-gone-back.md) and [the limits](catalog-limits.md).
