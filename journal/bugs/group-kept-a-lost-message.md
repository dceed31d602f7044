# A group went on from a message that the catalog had lost

- **Found by** the model that was mending [the same for results](result-of-another-message.md), which looked for it elsewhere.
- **Showed as** a done job with the answer to "monday", whose confirmed message was "tuesday". A backup had been copied over the folders between the two.
- **Cause.** A dispatcher finds groups' checkpoints on the disks, so they do not go back with the catalog. Nor does a salvaged part.
- **Fix.** Each part has a digest of the messages that its machine had seen. Those two kinds are loaded only if the catalog's first messages have that digest.
- **Test.** tests/cluster/fences/test_pasts.py, for a group. Its first form passed with the bug, since a job's first attempt looks for no earlier checkpoints.
- **Cost.** Such a restore first lists the job's messages, if it has seen any.
- **Rejected.** Giving up groups when a lost message is set aside would miss one whose holders are down.
- **Left.** A part that 180993d5 saved has no digest.
