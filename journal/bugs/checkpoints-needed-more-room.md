# Checkpoints needed up to three times the room that the manual asked for, and then stopped for good

- **Found by** a model running the main job on real machines, and a model testing half-broken machines.
- **Showed as** "No space left on device" with 2.5 shares of room where the manual asked for 2, and with 3.9 after one late commit. No later cut ever fitted, and the note did not say how much work was at risk.
- **Cause.** A disk holds its own part and its partner's, for the old cut and the new one, which is four shares if all values have changed. Dead records also stayed until they were half of the files, which allowed six or more. Once a cut does not fit, the old one is never freed, and each later one has more that is new.
- **Fix.** A checkpoint's files may take half of the room, so the next fits even if it is all new. Where they might take more, a survey before the scan finds what is live in each, and that very checkpoint rewrites the emptiest. The manual asks for four shares, and the note gives the seconds of work at risk.
- **Rejected.** Rewriting in the next checkpoint, as was done before, is too late: the one with the dead records is by then on the disk. Rewriting everything whenever room is short needs no survey, but stops the checkpoints of a job with unchanging values and three shares of room.
  Fewer than four shares would mean deleting a copy of the checkpoint before the next has committed.
- **Cost.** Nothing while the room is plentiful. Otherwise each cut walks the cells twice, and rewrites more: with just four shares, every file in which anything has died.
- **Not mended.** One full disk still stops the checkpoints of a job that runs on it. Leaving that machine out needs the room of the others, which the coordinator does not know. Without that, a job that is too large for all disks would lose its work once for each.
  After a loss, or once a slow machine is left out, its heirs hold the old checkpoint beside larger parts and a young cut. Five shares of four machines were too few on three, and checkpoints stopped.
- **Test.** `disks_room` and `compaction_test`.
