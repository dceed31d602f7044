# Groups run on when their links are cut, and three smaller bugs

A model checking the clients' record found these. All are open, and no fix was tried. Their causes were read, not traced.

| Showed as | Cause | Test |
|---|---|---|
| 10358 where 9000 is right, after the link between the root's machine and a group's was cut for 25 s | The dispatcher restarts the group on its own word, though the cluster has not given that machine up. A hand never stops for a lost uplink. | tests/open/test_cut_groups.py |
| 2,422 tasks began on a machine that was cut off, after `hold` had returned | Nothing ends a hand's attempt when it has lost both dispatcher and coordinator. | None |
| A running group began again after `hold` and `resume` | A marked task that reads its future had become ready, so `tied_sets` made another bundle. | None |
| Three finished groups ran again after `hold`, `down` and `up` | A busy, restored trunk had not asked for them again, so the hold did not save their results. | None |
| A drain of an evicting job missed its deadline | The spawner waits for memory, each cut is given up, and the pause does not lapse. | None |
