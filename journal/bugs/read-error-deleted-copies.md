# A read error made the keeper delete sound copies

- **Found by:** a model testing durability, and for checkpoints one reviewing the code.
- **How it showed:** Five seconds of EIO deleted both copies of a result. An index that could not be read cost its checkpoint, and
  under Slurm every earlier run.
- **Cause:** Errors were taken for damage or absence, and what was damaged was deleted with no replacement in hand.
- **Fix:** Only ENOENT is absence. A kept file in doubt is reported, read again now and then, and stays until a synced and checked
  copy takes its name. A machine that cannot read its copy refuses, and does not say that it has none. See [the list of
  deletions](../storage/deletions-machine.md).
- **Test:** tests/attempts/blob_store_test.cpp and checkpoint_store_test.cpp; tests/launching/test_slurm.py,
  `test_a_checkpoint_that_cannot_be_read_stays`.
- **Cost:** A job whose inputs cannot be read on any machine waits where it failed. A damaged file takes room until it is
  replaced.
- **Tried:** The first version synced the new copy only under its draft name. The fault runs' checker wants a sync under the kept
  name, and failed every run. The copy is now synced under both.
