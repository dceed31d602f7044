# A running copy of a cluster mixed with its original when that started

- **Found by** a model reviewing the keeper's fixes, in 6 runs of 11 with no fault. It came with the fix in [forgotten-founder.md](forgotten-founder.md), and no release has it.
- **Showed as** the original's keepers exiting with "the cluster already has a machine named m0", or as one side's done jobs missing from its list.
- **Cause.** The coordinator greeted the founder's first address for as long as no machine was up there. In a copy that is the original's address, and a hello introduces the two catalogs to each other.
- **Fix.** It first asks the keeper there for its name and the holders that it knows. It sends no hello if a machine of that name is up in its own cluster.
  Nor does it if one of those holders is, unless its own `--join` names the address. A founder of its own reaches such a holder by itself.
- **Test.** tests/keepers/test_founding.py, `OldFounderTest`.
- **Wrong guesses.** The test for other absent machines does not serve: it passes over a keeper that hears a coordinator, and a founder with a disk from when it was alone can be its own.
  The first test passed without the fix. A hello under the founder's own name is refused, so the copy's coordinator must be another machine.
- **Cost.** One more request on each call that is answered. A founder with an old disk needs `--join` if the holders that it knew are up at new addresses and the coordinator's `--join` does not name it.
- **Left.** The cases that these questions miss are in [copy-kept-the-originals-addresses.md](copy-kept-the-originals-addresses.md).
