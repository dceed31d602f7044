# A command and keepers of different releases ignored parts of a job

- **Found by** a model testing upgrades.
- **Showed as** exit 0 from `submit --out` and `wait` on an earlier release's running keepers, with yesterday's file in the folder. An earlier release's `result` left out every emitted file.
- **Cause.** Every release sent format 1, and fields that a reader does not know are passed over.
- **Fix.** `submit` and `wait` carry the keepers' protocol as their format, so either side refuses the other. Other requests are unchanged, so that a new `troth down` still stops old keepers.
- **Test.** The table of bad requests in tests/cluster/test_bad_input.py. Tests that send those requests by hand now give the new number.
- **Cost.** Clients are upgraded with their cluster.
