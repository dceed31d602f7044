# With two machines up, jobs were accepted while the catalog was on one

**Found by** a model testing durability, with a firewall that kept the catalog from moving.

**Cause.** The move is optional and the lone file went on answering. Only files were required to be on two machines.

**Fix.** While a cluster has several machines and its catalog one holder, no set of copies counts as complete, so no job is accepted or done, and the job says why. Refusing the catalog's writes was rejected:
elections, `delete` and `forget`, which are the ways out, need them.

**Test.** `tests/keepers/test_founding.py`, `test_no_job_is_accepted_while_the_catalog_is_on_one_of_two_machines`.

**Cost.** A job that is submitted just as the second machine joins may wait a second. A cluster whose second machine cannot hold the catalog takes no job until that is mended or the machine is forgotten.
