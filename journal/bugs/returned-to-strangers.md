# A machine never rejoined if all that it knew had left

- **Found by** a model checking histories of requests.
- **Showed as** a machine that stayed `down` after it returned, since the others had been replaced meanwhile. Its `status` advised a `forget` that made a second catalog.
- **Cause.** The coordinator called only founders.
- **Fix.** It calls the machines that are down, in turn, and greets one that has had no coordinator for five seconds.
- **Test.** tests/keepers/test_founding.py, `test_a_machine_rejoins_although_all_that_it_knew_have_left`.
- **Weighed.** Greeting at once would let a copy of a cluster reach a machine of the original as that starts.
- **Cost.** Up to two calls a second while a machine is down. Each silent one takes a second of the round.
- **Left.** One that returns at another address cannot be called, and needs `--join`.
