# A resting job was listed without its arguments

- **Found by** the chaos tool.
- **Showed as** a shortened `command` in the status of a keeper that had no coordinator.
- **Cause.** Such a keeper lists jobs from their orders, and that of a resting job had been [abridged](many-held-jobs.md).
- **Fix.** A command of up to 1 KiB stays whole. A longer one is shown as its program and `...`.
- **Test.** `test_a_keeper_with_no_coordinator_shows_the_arguments_of_a_held_job`.
- **Cost.** Up to 1 KiB on the board for each resting job.
