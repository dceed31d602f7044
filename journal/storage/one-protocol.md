# One protocol, and no code for old programs

## The problem

At 6777516b a stored job kept its own runtime, so the keeper spoke with the nodes of every release. About 90 places in `src/` spoke of earlier
releases. Each new message needed a flag that said whether a node knew it, and a way to go on without it. Only the recorded clusters in
tests/releases ran those ways. There were two numbers as well: 5 for `submit`, `wait` and greetings, and 1 for all other requests.

The next change could not have a way round: a node that does not know the order to return from `troth::run` never ends.

## What was chosen

`launch::protocol` is in every request, in the Launch, in a node's first message, in the coordinator's record and in each job's record.

| Question | Options | Choice |
|---|---|---|
| How is an old program refused? | Let its job fail when a node starts; try `main` before accepting; read the file | Read the file, and fail the job as well. A failure alone waits behind the queue, and `submit` exits with 0. A trial runs `main` once more, for any length of time. The file is refused only if it is an ELF file with two names that every runtime has, and without this protocol's mark. Scripts and libraries are left to the node's first message. |
| May any version look at a cluster and stop it? | Keep format 1 for `status`, `ping` and `stop`; refuse all | Refuse all. The exception would freeze the answer to `status`, which is the largest message. `down` still signals the keepers of its own folder. It costs a user who has replaced the command on a remote cluster before stopping it: those keepers need the old command, or SIGINT. |
| What does a keeper make of the refusal? | An error of its own; a failed connection | A failed connection with a cause, so every caller already takes it for a machine that does not answer. Only a keeper that is starting, and that nobody else answers, stops. So one keeper that an upgrade missed stops no other. |
| An unfinished job | Fail it; cancel it; hold it | Hold it. An ended job gives up its inputs, which may be the only copies. It is dormant, as a job that never ran is, so it has no order, no bid, no trial start and no checkpoint to shelter. `wait` fails, since it could never end. |

## Converting what is stored

`convert` is a function of a job's record and the catalog's deletions. It runs wherever records are read, and the coordinator writes back what it has changed.
So there is no mark of progress that a crash could leave wrong, and a catalog from a backup is converted like any other.

Jobs from before there were lives get `0-N`, which another past can give to another job. The repairer and every request to keep a file therefore carried
`upgrade`, the reign that had named them, and folders noted `0-N@REIGN`.

- *Folding that reign into the life* would make it unique. But `0-N` is already in results' heads, mail's keys, logs, receipts and users' `ID@LIFE`. It was not built.
- *Chosen:* such a life proves nothing about a file. Those files go by id and by hash, as they already did when a note was missing. The catalog now keeps every
  deleted early result's hash, and not only the last 1,024, so that one `delete --all` of more than that leaves nothing.
- *Cost:* if a catalog goes back to before its first upgrade and lacks an early result, stopped folders give that only as `ID@HASH`.

A folder needs no more than `"format": 2` in `keeper.json`, which its keeper writes before it keeps anything. e7665cb and earlier refuse that. Later ones
read `keeper.spare`, and refuse the coordinator's record. On such folders `troth up` of 4e8ca06 and of 6777516b each failed after its minute, and no kept file went.
e7665cb was read, and not run.

## What stays, against the first plan

`keeper/annex_notes` was to go, since it serves only a downgrade. But it is all that keeps 4e8ca06 from deleting a later result's segments after a backup
has been copied *over* the folders, which brings back the old `keeper.json` and catalog.
With its notes removed by hand before such a rollback, 2 of a 96 MiB result's 8 files were left, and it could not be read. With them all 8 were.
These were considered in its place, by reading those releases:

| Something that such a copy leaves, and that stops an old keeper | Why not |
|---|---|
| A folder named as the draft of `address` or `keeper.json` | The keeper runs without its address, and writes its settings only if they differ. |
| A looping link in `kept/` | It stops 4e8ca06, but also `cp -aL`, which the manual advises. |
| The file `retired` | Its message tells the user to delete it. |

Also kept, since they read stored data: the ids of clusters from 0.2.0 (`lineage`), the test for copies of old folders, the clearing of old variables from the catalog,
and the readers of old results, logs and traces.
