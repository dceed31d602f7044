# A former holder took the side of a past that it had only heard of

- **Found by** [a test of drains](marked-copy-let-go.md), which failed one run in two.
- **Showed as** a catalog that stalled with "gone on from old disks elsewhere", after its holders had been restored, one had left, and a machine that was not restored had returned.
- **Cause.** That machine remembered a layout of the lost past, which named the leaver as a voter. The leaver no longer voted on its own side, so it adopted that layout, and then stood for it against the others.
  They gave up their seats to weigh their copies, and conceded. So did the leaver. All then followed a layout of which no disk had a copy. It took a lost era whose random name sorted later, hence one run in two.
- **Fix.** Each machine's messages name the era of the copy on its disk. A voter stands against a fork only if it has a copy, and that is not from the fork's side.
- **Test.** `test_a_former_holder_does_not_take_the_side_of_a_past_that_it_has_only_heard_of` in tests/catalog/test_forks.py, which gives the lost past a later era, and so fails every time without the fix.
- **Cost.** About 25 bytes in each message between holders, and one more reading of the catalog's file as a keeper starts.
