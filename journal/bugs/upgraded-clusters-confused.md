# Two clusters upgraded from 0.2.0 could claim each other's machine

**Found by** the project's own documents. The fix comes from earlier work that did not land.

**Cause.** Two such clusters can be alike in credentials, names, addresses and files, and their disks hold nothing more to go by.

**Fix.** A keeper that takes a newer id first makes hard links to its kept files and its catalog under `before-rejoining/`, so a wrong guess destroys nothing. Refusing every such keeper would make the common case manual for the sake of a rare one.

**Test.** `tests/releases/test_releases.py`, `test_a_keeper_on_fixed_ports_that_missed_an_era_is_known_by_its_files`.

**Cost.** That room, until the operator deletes the folder.

**Left.** The wrong guess itself, which tests/open/test_catalog_disks.py shows. The machine's own cluster then lacks it, and may wait for it. No file is lost: besides those links, the other cluster now
[releases only what it can account for](inputs-released-on-absence.md).
