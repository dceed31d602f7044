# Old holders went on in silence, though a newer one was intact

- **Found by** a model checking histories of requests.
- **Showed as** "there is no job", after the first three holders had been restored from backups, and a machine that had become a holder since started five seconds after them.
- **Cause.** The three cannot know of the fourth, and founded a new era. The fourth then yielded to the higher number.
- **Fix.** An era names the layouts that it and the last few came from. A holder with a later revision of one of those keeps its copy, and the catalog answers nothing while that machine is up. `status` names both ways on.
- **Test.** tests/catalog/test_etcd.py, the two that call `found_past_a_newer_holder`.
- **Tried.** At first the new era was treated as a rival, as after `forget`. Rivals are told apart by their override, which this one lacks, so the holder refused its own requests too.
- **Cost.** Layouts gain a field. The operator must choose, since both sides may have confirmed writes.
- **Left.** Until that holder returns, the others answer without its writes, as they do when every disk has gone back.

## Forks of whole eras, and holders with nothing to lose

- **Found by** a model reviewing that fix.
- **Showed as** two faults. If the later holder had gone on to another era, as it always has in files, the higher number won and one side's jobs vanished. And a later holder stopped the catalog though it had no later job, or had been forgotten.
- **Cause.** A dispute compared only revisions within one era.
- **Fix.** Every era is an origin, so two layouts show where they parted. A dispute needs a live voter on each side. One that the other side has forgotten since they parted does not count.
  Nor does one whose jobs, ends and deletions have the digest that the other side went on from. A side with no opponent goes past the other's era. src/catalog/fork.hpp has the rules.
- **Test.** tests/catalog/test_forks.py.
- **Wrong guess.** At first a forgotten machine counted again once it was a voter. It then refused the very era that took it back in.
- **Cost.** Layouts grow by up to 2 kB. Each handover parses the jobs once. A holder with nothing to lose stops the catalog for the second or two in which it reads its copy. Restored holders that accepted jobs now wait for the operator, where those jobs were dropped.
- **Left.** Sides that parted over eight eras ago are not told apart, and a layout remembers 64 forgotten machines.
