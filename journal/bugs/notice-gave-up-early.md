# A keeper with notice gave up after 10 s without a coordinator

**Found by** the model that mended drains, looking for other timeouts. If most of the catalog's holders were paused for longer than that, the keeper stopped with its files unmoved and most of its grace left.

**Cause.** Silence was taken to mean that the whole cluster was stopping.

**Fix.** The board says so when it is. Otherwise a keeper that has files waits until its grace is over.

**Tests.** `test_a_keeper_with_files_outwaits_the_absence_of_a_coordinator`.

**Cost.** Such a keeper takes 90% of its grace to stop if the others are off. SIGINT still stops it at once.
