# Every deletion that a machine or a launcher makes

The rule: delete only on positive, current evidence, and only what Troth made. A read error is not absence, a wrong read is
not yet damage, and an undo is not evidence. `read_folder`, `read_if_present` and `fingerprint` throw at any error but ENOENT.

| Where | What goes | On what evidence |
|---|---|---|
| `Draft` | Its own temporary file | It made it |
| `BlobStore`, at its start | `cache/.draft-*` | The keeper holds the folder's lock |
| `BlobStore::release` | Kept files | The coordinator's word, for this process, with a later stamp. [For a done result](results-set-aside.md), only a deletion or two other copies. |
| `BlobStore::place_copy` | The file that had the name | Its replacement is synced and has been read back |
| `BlobStore::admit` | The cached file of that hash | It does not read right, and the new one has that hash |
| `BlobStore::drop_cached` | A cached file | It is a result that has just been kept, or its sync failed. No kept name goes. |
| `BlobStore::trim_cache` | Cached files named like a hash | No order needs it, no upload follows it, and it is old |
| `forget_unkept_owners` | At a start, drafts of notes, and notes of unaccepted inputs | The keeper holds the lock, and `kept/` was read without error and has no such file |
| `BlobStore::scrub` | Nothing that is kept | |
| `CheckpointStore::begin_attempt` | All but the checkpoint to restore | The order names it, and every index and size was read without error |
| `CheckpointStore::collect` | Older and abandoned parts | A later commit, or the coordinator's word; every index was read |
| `CheckpointStore::condemn` | A part that a node could not load | See below |
| `CheckpointStore::receive` | A file of another size | The sender's is whole, and its attempt is the current one |
| `CheckpointStore::remove` | A job's checkpoints | A coordinator's whole board has no order for the job |
| `Attempt` | Its working folder | It made it, under a random name |
| `drop_empty_logs` | Logs of no bytes, and then their folder if it is empty | The job has ended |
| `claim_log_folder` | Another life's logs | Their note was read, and names another life |
| `ResultFiles` | The user's file of that name | The whole result is written and checked |
| `offer_file` | The same, in `--out` | The job is done, and its file is synced in the job's folder |
| `Lease` | A temporary folder that it made | All but the result's copies once they are known; until then all but any result; nothing after a read error |
| `serve_launch` | A host's folder, on an undo | It made the folder, the cluster has never run, and nothing is kept there |
| `Meeting` | Its folder | The run has ended, or every task has left |
| `LastingCheckpoints`, its own run | The run | The job has ended, or no keeper has a `committed` file |
| `LastingCheckpoints`, other runs | Runs of the same job and input | They are unlocked, and the job is done or cancelled, or a whole checkpoint was adopted, or they never committed |

`condemn` is the one deletion with no replacement in hand. It follows a failed checksum, or the eighth read error in a row. A part
that is offered and cannot be loaded must stop being offered, or the job would never leave it, and it holds only work that can be
done again.
