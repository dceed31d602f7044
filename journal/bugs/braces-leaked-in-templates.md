# `f = {}` in a template kept its value for ever

**Found by** the simulator's check for leaks, in a test of [another bug](replay-reread-a-shared-buffer.md).

**Cause.** `future` and `buffer` were assigned through one operator that took its parameter by value. In a template, Clang 16 does not destroy that parameter if the argument is `{}`, and it held the old value. Eight lines without Troth show that, and GCC is right.

**Fix.** Each has a copy and a move assignment, and the old value dies in a local.

**Test.** `Memory.AssigningBracesInATemplateFreesWhatWasHeld`.
