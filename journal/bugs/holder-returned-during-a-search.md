# A machine that returned during a search was never asked for its part

- **Found by** a model testing power cuts.
- **Showed as** a driver that lost its remotes after two of five machines had lost power, and returned 2.5 s apart with their disks. The first one's return began an attempt, and the second came up before that was laid out.
- **Cause.** The job gave up its checkpoint if a part was missing and no machine was down. It took "all are up" for "all were asked", although the attempt had asked only those that were up when it began.
- **Fix.** An attempt keeps the boots of the keepers that it has asked. A part counts as missing only if those include every keeper that is up. Otherwise the job searches again.
- **Cost.** None. A first search that had asked every machine is no longer repeated.
- **Test.** `last_copies_LostPart`.
