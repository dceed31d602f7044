# A job that had had groups stopped growing

- **Found by** a model testing groups.
- **Showed as** `machines` of 6, with tasks on 2.
- **Cause.** The crew outlived the groups and took the new machines, but the trunk restarted only to go between one machine and all. A running group never grew either.
- **Fix.** A trunk with work, and a group with less than its share, grow when a job would.
- **Test.** `test_a_job_whose_groups_have_ended_still_grows` and `test_groups_grow_to_their_share`.
- **Cost.** A group may make one more final cut.
