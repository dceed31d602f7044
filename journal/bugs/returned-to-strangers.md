# A machine never rejoined if all that it knew had left

- **Found by** a model checking histories of requests.
- **Showed as** a machine that stayed `down` after it returned, since the others had been replaced meanwhile. Its `status` advised a `forget` that made a second catalog.
- **Cause.** The coordinator called only founders.
- **Fix.** It calls the machines that are down, in turn, and greets one that has had no coordinator for five seconds, if none of the holders that it knows is up.
- **Test.** tests/keepers/test_founding.py, `test_a_machine_rejoins_although_all_that_it_knew_have_left`.
- **Wrong guess.** At first the five seconds alone were to keep a copy of a cluster from the original's machines. A model reviewing the fix had one boot early, and the copy took the original over.
  `test_a_copy_of_the_cluster_does_not_call_the_originals_machine` shows that.
- **Cost.** Up to two calls a second while a machine is down. Each silent one takes a second of the round.
- **Left.** One that returns at another address cannot be called, and needs `--join`. A copy in which all of the original's holders are down or gone can still call such a machine.
- **Later.** A new machine under an old holder's name was taken for a copy's namesake, so the returning machine was not called. A model reviewing the fix found that.
  It ended when copies got ids of their own, since the call no longer looks at names. `test_a_machine_rejoins_although_a_new_one_has_a_retired_holders_name` shows it.
