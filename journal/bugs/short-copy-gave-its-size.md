# A copy that was cut short lost the sound one

- **Found by** a model testing the operator's tools.
- **Showed as** a set-aside result that could not be read or mended, and a drain that let its sound holder go.
- **Cause.** With no record, the size came from the first copy. Every fetch then stopped early and failed its checksum, so the sound holder seemed to have none.
- **Fix.** A holder says how long the copy is that it sends. Sizes and tokens come from a copy that has passed its checksum, also where a job takes up its earlier result.
- **Test.** `test_copies_that_are_cut_short_are_mended` in tests/cluster/account/test_pasts.py.
- **Cost.** A job takes up such a result only once the scrubber has read it.
