# A block's name that was misread once had a sound file condemned

- **Found by** [the runtime's simulator](../testing/simulator.md), in one seed of 20,000 of `groups`.
- **Cause.** A restore takes the kind and name of a large block on trust, and reads the record again if nothing names it. The second reading checked only the checksum. If it was right, the wrong name stood, and the file that named the block was blamed. A misread kind would have hidden a value or a task, which is reasoned and was not seen.
- **Fix.** The second reading must give the same kind and name.
- **Test.** `CheckpointTrap.ABlocksNameIsMisreadOnlyOnce`, whose seed 448 failed without the fix.
