# Two clusters upgraded from 0.2.0 could claim each other's machine

**Found by** the project's own documents. The fix comes from earlier work that did not land.

**Cause.** Two such clusters can be alike in credentials, names, addresses and files, and their disks hold nothing more to go by.

**Fix.** A keeper that takes a newer id first makes hard links to its kept files and its catalog under `before-rejoining/`, so a wrong guess destroys nothing. Refusing every such keeper would make the common case manual for the sake of a rare one.

**Test.** `tests/releases/test_releases.py`, `test_a_keeper_on_fixed_ports_that_missed_an_era_is_known_by_its_files`.

**Cost.** That room, until the operator deletes the folder.

**Second fix.** The disks do hold more. Without `--ports` a catalog's port is drawn at random and kept, and the other machines note it. A keeper whose port is not the noted one is now refused,
and a former holder with `--listen` and no files is taken in if it is. The tests are `test_a_keeper_does_not_join_another_upgraded_cluster_that_has_its_name_and_address` and the one before it.
A keeper that missed an era and also finds its port taken now needs the operator.

**Left.** With `--ports`, both clusters take the same ports, so the wrong guess remains. The machine's own cluster then lacks it, and may wait for it. No file is lost: besides those links, the other cluster now
[releases only what it can account for](inputs-released-on-absence.md).
