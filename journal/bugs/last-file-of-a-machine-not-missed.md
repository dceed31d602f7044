# A file that was set aside stayed at one copy

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in one seed of 40,000.
- **Showed as** a message that `status` listed on two machines, long after one of them had lost it.
- **Cause.** It was that machine's only file. A machine that keeps none was not asked again, so its last answer stood.
- **Fix.** A machine is asked for as long as its last answer lists anything.
- **Test.** `coordinator_seeds` has such runs only rarely.
