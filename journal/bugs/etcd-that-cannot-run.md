# The catalog moved to an etcd that could not run, and never came back

**Found by** a model testing durability (full disks), and one testing histories (etcd gone from `PATH`).

**Cause.** A machine was fit for etcd if the program had been there at its start, and three holders always meant etcd.

**Fix.** Fitness includes 160 MiB of room, is kept current, and is asked of every member just before a move. Three holders of which at most one is fit go back to files on two, which are most of the old voters, as safety needs.
Two are not most of four or five, so those still wait until enough are fit.

Likewise a mirror whose disk something else has filled stalled every write. It is now sealed, read, and replaced by a machine with room. A later handover from the old layout still needs the one that stayed, and so learns of the new.

**Tests.** `tests/keepers/test_founding.py`, `test_a_mirror_whose_disk_fills_is_replaced` and `test_the_catalog_stays_in_files_while_its_disks_have_no_room_for_etcd`; `tests/catalog/test_moving.py`, `test_three_holders_of_which_two_have_lost_etcd_go_on_in_files`. It costs nothing.

**A second find.** A model reviewing that fix emptied the machine that stayed. The one that had left could not write the new layout to its full disk, so the two opened its stale copy. The handover now ends by telling it to delete that copy, and it does so by itself once it hears both new holders in their seats. The second alone took a few seconds, and the case still failed.
