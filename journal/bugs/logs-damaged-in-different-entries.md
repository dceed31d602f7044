# Two damaged logs stopped the catalog, though every entry was intact somewhere

- **Found by** CI, in `troth-chaos catalog_decays:4`. The rule that failed came with `843a29c`.
- **Showed as** "too many of the catalog's disks came back old or empty" after all three holders had been killed in turn.
- **Cause.** A damaged log counted as lost unless its entries after the damage showed that a sound log was as new. The last entries of m0's log were damaged, and two old ones of m2's.
  In the moment between the ends of m1 and m2, m2 sometimes appended an entry. It was then newer than the only sound log, so two of three counted as lost.
- **Fix.** Before the logs are compared, each damaged entry is fetched from the other logs, also from beyond their own damage. It is written back only if it has the size and checksum that the damaged record states, so the log becomes what it was.
- **Test.** tests/catalog/test_etcd.py, `test_logs_that_are_damaged_in_different_writes_mend_each_other`, which fails with CI's message without the fix.
  `test_damage_to_a_quorum_of_logs_waits_for_the_operator` had demanded a stall while the third log had the damaged write. Now the third lacks it, and another test damages it in all three.
- **Rates.** The scenario as it is failed in none of 135 runs on four busy cores. With a random pause of up to 0.8 s between the kills it failed in 5 of 40, and after the fix in none of 141, nor in two rounds of seeds 1 to 45. As it is, it then passed 126 times running.
- **Cost.** A damaged log is read three more times at a restart, and the others once more.
- **Left.** Damage to a record's own length or checksum, or to a record that is no entry, is not mended. That log counts as before.
