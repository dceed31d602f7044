# One reduction gave other bits from call to call

**Found by** a model testing the programming model.

**How it showed.** Under `-ffast-math -fno-finite-math-only`, one `parallel_reduce` gave three sums. With plain `-O2`, a sum of NaNs was `nan` or `-nan` by the grain.

**Cause.** The term and `combine` were inlined many times, and the compiler ordered each copy in its own way. The grain and the clock chose the copy. The only guard was `__FAST_MATH__`, which Clang defines only if every such option is on.

**Fix.** Each is called through one function that is never inlined or cloned. A result's `save` hook no longer runs in the mode that the last call left.

**Test.** `same_bits`, in tests/programs/bits, which builds its loops under Clang and GCC with three sets of flags. All six builds fail without the fixes.

**Cost.** Two calls for each term. [Loops](../tasks/loops.md#one-copy-of-each-call) has the figures.

Inlining only under strict arithmetic was rejected. No macro shows a pragma or most single options, and strict arithmetic does not fix which NaN an addition returns.
