# A group was stopped with no final cut when its trunk avoided its machine

- **Found by** a model reading the coordinator.
- **Showed as** a group that went back to its last checkpoint, after the trunk's node beside it had died three times.
- **Cause.** A new attempt's crew was its granted machines, and those that retire.
- **Fix.** The others stay in the crew until their groups have moved, as if another job had asked for them. No other job starts there meanwhile. A machine that sits out still goes at once: its disk or links would not let a cut through.
- **Test.** `test_a_group_makes_a_final_cut_on_a_machine_that_its_trunk_avoids` and `Allotment.NoJobStartsBesideAGroupWhoseTrunkAvoidsThatMachine`.
- **Cost.** The job keeps that machine for one final cut, at most 30 s.
