# A loop's calls shared a mutable member

**Found by** a model testing the programming model.

**How it showed.** A term that kept a warm start in a `mutable` member gave another sum at each call of the loop.

**Cause.** All the calls of a task got one decoded argument, and the clock chose how many calls a task had.

**Fix.** A small, trivially copyable argument of that kind is copied for each call. With any other that a reader might change, the loop's tasks follow from its range alone.

**Test.** `same_bits`, in tests/programs/bits, which builds its loops under Clang and GCC with three sets of flags. All six builds fail without the fixes.

**Cost.** A loop over such an argument, as over a class whose hook is not `shareable`, ignores its grain and never merges. It takes about 2 ms more and a few thousand decodings, as its first call always did by default.
A model testing the fix timed a loop over a grid of 46 MB, with a grain of an eighth: 1 s before, and 62 to 93 s after. So a loop is now exempt if Clang proves that its calls write nothing. Under GCC that cost remains until the hook is `shareable`.

A copy of every such argument for each call was rejected, since a loop over a large grid would take quadratic time. A compile error would have broken each loop over a class with a hook, nearly all of them right.
