# An earlier release's result replaced its job's input

- **Found by** a model following up suspected bugs.
- **Showed as** exit 0 from `troth result`, and the input gone.
- **Cause.** A head with no list of inputs was read as having none.
- **Fix.** Its inputs are unknown, so it replaces no file that has other bytes. The same goes for an earlier release's job that ends under this one. The catalog could not help: those releases did not note where inputs came from.
- **Test.** tests/cluster/fences/test_earlier_releases.py.
- **Cost.** Fetching such a result over an older output gives a spare name and exit 1.
