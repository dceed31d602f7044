# A job of one machine had no checkpoints if its spare had no room

- **Found by** a model that checked a record of clients' requests, as a lead.
- **Showed as** no commit in ten rounds, while a third machine had room.
- **Cause.** The attempt has one spare, and kept it.
- **Fix.** The tally says when an epoch failed only at its copy. At the first such failure the job takes another spare, up to eight.
- **Test.** tests/placement/test_full_disk.py, `test_a_job_of_one_machine_has_checkpoints_though_its_first_spare_has_no_room`.
- **Cost.** An attempt, and the work of one interval.
