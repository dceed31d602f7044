# Retiring a machine, and changing the key

An operator could only stop a keeper and `forget` it, which dropped one copy of everything that it held and rolled its job back. A new key meant a new cluster.

## Retiring

A retiring machine is left out of the list from which work and copies are placed, and a copy on it no longer counts as secure. The existing
repair then moves the files, and the existing stop at a checkpoint, which is how a job grows, moves the job. Nothing new copies anything.

The mark is a lease of 10 s in the coordinator's memory, which the command renews. A record in the catalog would survive an election, but so does a
command that repeats itself, and a record would need a second command to undo it after an interrupted retirement.

The machine goes only after its job has committed a checkpoint without it. Letting it go when the attempt stopped was the first plan. That leaves one
copy of its part until the next attempt has copied it again, and finds out too late that the job does not fit on the rest.

Machines go one at a time, since two partners hold the only copies of each other's parts, and the catalog can spare one holder at once.

## Changing the key

| Option | Why not |
|---|---|
| Trust both authorities, switch certificates, then drop the old one | No pause, but three rounds, and etcd 3.4 reads its authorities only at its start, so each member would restart twice |
| Stop the cluster, and copy the folder to each machine | Needs a way to every machine, which only clusters started over ssh have |

So keepers are sent the new set, and then all run themselves again. That is the path of a power loss, which is tested far more than a rolling
change would be. It costs running jobs the work since their checkpoints.

The catalog's files, its keys in a site's etcd and checkpoint folders are named by the first authority's fingerprint. New credentials carry that
id and a generation, so nothing is renamed, and an older set never replaces a newer.

A keeper that finds only strangers at its start used to exit, since it must have been given the wrong credentials. The first to restart finds just that, so it
is told that it has been rekeyed.
