# A loop decoded a large argument thousands of times

**Found by** a model testing [an earlier fix](loop-calls-share-a-mutable-member.md).

**How it showed.** A loop over a grid of 46 MB, with a grain of an eighth, took 62 to 93 s where 0.3.0 took 1.

**Cause.** Such a loop ignores its grain, and each of its 2,400 tasks decoded the grid.

**Fix.** The number of tasks now follows from the argument's encoded size too, which is the same in every run. They decode 1 GiB between them, but are never fewer than 64.

**Test.** `large_hook`, in tests/programs/whole, counts the decodings.

**Cost.** That loop still decodes 65 times where 0.3.0 did 8. One over such an argument of 16 MiB or more can use only 64 cores, until its hook is `shareable`.

No rule can be as cheap as the grain and keep equal bits. If calls change the object, the result depends on where tasks begin, so that cannot follow the grain or the clock.
Nor can a copy be shown unchanged and used again: a second encoding misses what `save` leaves out, and nothing lists the memory that `load` took.
