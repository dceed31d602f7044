# A repair copied a damaged file, and the commit then deleted the sound one

- **Found by** a model testing young cuts and power cuts.
- **Showed as** a driver that lost its remotes to one flipped bit. The machine with the other copy had paused for 5 s, or had been retired.
- **Cause.** A restore does not read the large blocks of a job that evicts. The repair then sent their file unread, and the next cut carried its old hash over. [Moving a checkpoint](checkpoint-moved-unchecked.md) had had the same mistake.
- **The same mistake.** A change of partner, or of a group's, sent old files unread too.
- **Fix.** Every sender goes through one function, which first reads any file that is older than the attempt's latest cut. A damaged one is deleted, no cut that needs it commits, and the next attempt loads the other copy.
- **Rejected.** Hashing while sending saves a pass. But a repair goes on from its last byte, so a sound copy could complete a damaged beginning.
- **Cost.** A repair reads each file twice, the second time from the page cache. A calm cut reads nothing more.
- **Test.** `AFileThatHasDecayedIsNotSentAndEndsTheCutsThatNeedIt`.
