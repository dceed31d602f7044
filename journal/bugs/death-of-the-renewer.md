# The catalog waited for the holder that was renewing it

- **Found by** the project's own documents, as what [an earlier fix](death-during-a-renewal.md) had left.
- **Showed as** two of three machines that waited for the first, which had died or paused while it ended an era of etcd.
- **Cause.** A handover may go on without one voter only if the others have run without a break since the era worked. Only the machine that began it knew their processes.
- **Fix.** It tells every voter, and seals none until all have heard. The next by name then takes over, also if the new era was half founded.
- **Why that is safe.** The earlier entry feared that the first might still be founding. But each era needs most of the old voters, and a voter takes a seat only from the last to seal it, so at most one of them opens.
  If the other was founded on some disk, the two meet as forks. A voter with writes does not concede, whichever era is the later.
- **Tests.** `test_nor_does_that_of_the_holder_that_ends_it` and `test_nor_does_its_pause_and_it_undoes_nothing_when_it_wakes` in tests/catalog/test_moving.py. No test stops a handover between two of its foundings.
- **Cost.** One more round of messages in such a handover, and a new request between keepers.
