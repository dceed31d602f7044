# One rule for a catalog that has gone back

## The problem

A catalog can return without its latest writes: a site's etcd from a snapshot, or Troth's own holders from a backup. The job's messages can then take other bytes,
and its emitted files are no longer listed. Whatever was computed from the lost ones must not reach the new result.

Up to 6777516b each piece of work carried *marks*: digests of the letters that it might rest on. A mark had to follow every way by which a value can travel, and each mend showed the next way.

| The way | Found |
|---|---|
| A group's checkpoint had read a message, or had been told that an emit was safe | [Mended](../bugs/groups-skipped-lost-emits.md) with two marks in each part |
| A group ran on, another of its machines emitted, or its result came back | [Mended](../bugs/running-groups-kept-lost-mail.md) with marks in requests, audits, reports and results |
| The message came as a group's argument | The job was done with "thu fri", and also gave `field-mon`. 3 runs of 3. |
| A follower slept until the job had emitted as many files again | It gave one past's files with the other's result, and exited with 0. 3 of 3. |
| A machine still ranked dispatchers by the lost past's attempts | The job hung with groups left and none running. 3 of 3. |

## The rule

Each going back draws a random *timeline*. Every order, part and call of a dispatcher has it, and nothing that runs outlives it. No value is followed any longer.

It is not the catalog's [era](../storage/catalog-eras.md). That ends whenever the records move, as when a third machine joins or one of two restarts, and no group should stop for those.
A site's etcd has no eras, and a lone machine keeps its era through a restore.

| The catalog | Timeline | Jobs |
|---|---|---|
| Moves, and some member of every quorum has kept its copy in one process. Or the coordinator writes back what a snapshot lacks. | The same | Go on |
| Is taken up from disks, or goes on without most holders | New. It notes how many writes the last had. | All that runs stops. Checkpoints count if the catalog has come through their *moment*. |
| Is known to lack writes, and the operator says to go on | New, with no forebears | Begin from their roots |

The timeline is written with the records that it belongs to, before those answer. It is in the coordinator's own record, so that write deposes a coordinator that has lived through the restore.

## Why the middle row is there

The first plan had only the other two. But Troth's own holders [cannot tell](../storage/catalog-limits.md) a backup from a power loss, or from `troth down` and `up`. These were reasoned, and not built.

| Option | Verdict |
|---|---|
| Begin from the root whenever the catalog is taken up from disks | A reboot of one lone machine, or `hold`, `down` and `up`, would lose all work |
| Keep the trunk's checkpoint, and drop those of groups | Sound, but a restart of the cluster would lose hours of a held job's groups |
| Note a clean stop, and draw no timeline after one | The backup of a stopped cluster has that note too |
| Draw one when some machine shows that it knows of a later write | That machine may be the last to return, and the job has mixed two pasts by then |
| Count the catalog's writes, and stamp each part with the last that its machine had heard of | Chosen. It is one number, and needs no question to the coordinator. |

The stamp follows no value between machines, and need not. A group's checkpoint is a consistent cut, and is loaded whole or not at all, so the part of the machine that heard a letter speaks for the rest.
Its arguments are named by their hash, so they count only if the trunk asks for those very bytes again.

A wrong guess: that the same holds for a salvaged part. That stands alone, and may have the result of a group that read a later message elsewhere. So it counts only in its own timeline.

The trunk's checkpoint needs no stamp. The catalog names it, by a write that came after every letter in it.

## What else went back

Attempts' numbers rank dispatchers, so a machine's hand and dispatcher are made anew in each timeline. The coordinators' terms go back too. They rank the news of a job, and requests to keep or release a file,
so a keeper forgets those ranks when it hears of another timeline. Otherwise one that had slept through the restore ignored every new order.

So do the catalog's own versions, which a new test showed. A snapshot lacked two writes, `forget` made two, and so the old coordinator's condition held again: it wrote over the new timeline, and went on.
A site's versions now have the epoch in their top bits. Own holders stamp the new timeline with a version of the new era, and a writer that has changed to the other side of a fork must read again.
A condition on the record's value would be shorter. It was not built, since an etcd member in which that value is damaged would then skip the write.

## Clients

A follower keeps the moment of the answer that last gave it files, and sends it with each request. The coordinator refuses one that it has not come through. So a follower outlasts a restart that loses nothing.
Python also keeps the moment of each `send`. At first it did not, and waited for ever for the answer to a message that the catalog had lost.
`troth run` has no moment until its job has emitted a file: it has nothing of the lost past, and to fail it would throw away its cluster. Apart from that, each client compares its files with the result's checksums.

## Checkpoints with no timeline

- A trunk's checkpoint from an earlier release is named by the catalog, so this rule lets it stand until a going back. Its program is too old to run, though, and its job is held.
- A group's or a salvaged part from an earlier release does not say what it rests on, and is never loaded. That ends the one case that marks could not cover, a part of 0.3.0 with no mark of its emits.
- A checkpoint of `--resume` comes from another cluster, and counts because the new job's record names it. Such a job has no groups. Its letters lie beside the checkpoint, where a name never takes other bytes,
  and no node is given a message before it is there. So a checkpoint from a lost past agrees with them too.

## Cost

The coordinator's record grows by about 60 bytes, and each restart of the catalog adds as much to a list that every keeper is sent. The list keeps 1,024, so a checkpoint that lies unused through more restarts is dropped.
When most holders restart at once, groups on other machines go back to their checkpoints, and those that had ended unsaved run again. Before, they ran on.

## The rules in 0.4.0

A *timeline* is a stretch in which the catalog cannot have lost a write. Every attempt and group stops when another begins, also on a machine that returns later.

| When | Unfinished jobs | A client that follows one |
|---|---|---|
| `troth forget` goes on from a catalog that is known to lack writes, such as a snapshot of a site's etcd | Begin from their roots, with the inputs and messages that the catalog lists | Fails |
| The catalog is taken up from disks, as after `troth up`, a power loss or a restore of its holders; or it goes on without most of them | Go on from the checkpoints that the catalog lists. A group begins again if its checkpoint is later than the catalog. | Fails if it has heard of a later write than the catalog has |

The catalog's moves, the restart of a minority of its holders or of one of two, and a write-back begin no timeline.
A Python `Job` follows from its first `send` or wait for a file. A client that fails says `the catalog has gone back`, and exits with 1. Discard the files that it wrote, and read the job again.
Results, messages and emitted files of the lost past are set aside. Files that it has already written to a job's `--out` stay there, so move them away before the job ends again.
Otherwise `wait` names those that the new result does not replace, and exits with 1. For that each file has an extended attribute, `user.troth.LIFE`. If `submit` or the machine that writes sees none, the names are listed in `.troth-LIFE.names` instead. Keep those if you copy the folder back. If `submit` sees attributes and that machine does not, as with an NFS 3 server and its client, then after a new timeline, or any restart with a site's etcd, `wait` names every other file, since it cannot tell whose they are. A job that is submitted again is another job, and knows nothing of those files.
