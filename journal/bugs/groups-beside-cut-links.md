# Three ways in which work is repeated

A model checking the clients' record found these. All are open, and no fix was tried. Their causes were read, not traced.

| Showed as | Cause | Test |
|---|---|---|
| A running group began again after `hold` and `resume` | A marked task that reads its future had become ready, so `tied_sets` made another bundle. | None |
| Three finished groups ran again after `hold`, `down` and `up` | A busy, restored trunk had not asked for them again, so the hold did not save their results. | None |
| A drain of an evicting job missed its deadline | The spawner waits for memory, each cut is given up, and the pause does not lapse. | None |
