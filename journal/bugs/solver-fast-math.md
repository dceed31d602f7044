# Under `-Ofast` the library called a solution of NaNs exact

**Found by** a model testing the solver's library.

**How it showed.** With one NaN in the load and GCC's `-Ofast`, the job succeeded with `error` and `residual` of 0.

**Cause.** The checks are templates over the caller's kernel, so they are compiled with the caller's flags. Those let the compiler assume that nothing is NaN, and cancel the terms by which the exact residual keeps twice the digits.

**Fix.** Such a file does not compile, and the message names the flag to add. Testing for NaN by its bits would have mended this script and left the residual rounded. A pragma cannot undo the flag for code that is inlined across it.

A model testing installation found that under `FetchContent` a project's global flag still reached the library's own sources, which then accepted a point of NaNs. Troth now turns it off for its own folders.

**Test.** `hmatrix_fast_math`, and `tests/package/check` for `FetchContent`.
