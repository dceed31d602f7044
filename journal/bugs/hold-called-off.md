# A hold that was called off left groups with no machines

- **Found by** a model testing groups.
- **Showed as** a job that stayed `running` on idle machines.
- **Cause.** A hold empties the crew. Machines came back only by a grant, and no grant names one on which the trunk runs.
- **Fix.** The trunk's machines join the crew whenever they have no reason to leave. That covers a `retire` or an urgent job that is called off too.
- **Test.** `test_groups_go_on_after_a_hold_is_called_off`.
- **Cost.** None.
