# The first machine, back with an empty or a very old disk, went its own way

**Found by** the project's own documents.

**How it showed.** With an empty disk and its first command it founded a second cluster. With a disk from before any other had joined, it listened for half a second and then answered from that disk.

**Cause.** In both cases the machine knows no other address, and nobody called it: a cluster stops calling a machine once it has been replaced.

**Fix.** The cluster calls. The coordinator greets the first `--join` address twice a second while that machine is down, and a founder draws its id only when a machine without one greets it. If it has `--join` it first listens for two seconds. (At first only a founder of one did, and a model reviewing the fix let another emptied machine win the race.)
The catalog's holders greet the last machine that held it alone ten times a second while it is away, which is within its half second.

That missed [a founder that was forgotten, or that the coordinator's `--join` does not name](forgotten-founder.md).

**What is left.** If every other machine is off or cut off at that moment, no disk or message can tell the machine that it is not alone. See [the catalog's limits](../storage/catalog-limits.md).

**Tests.** `tests/keepers/test_founding.py`, `test_the_founder_rejoins_with_an_empty_disk_and_its_first_command`; `tests/catalog/test_moving.py`, `test_a_disk_from_when_it_was_alone_is_called_back`.

**Cost.** Those calls, and those two seconds when a cluster is founded by `troth keeper --join`. A new cluster that is founded at the address of a running cluster's lost founder, with its credentials and `--join`, now joins that cluster.
