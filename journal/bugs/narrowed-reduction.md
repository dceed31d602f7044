# A reduction narrowed each partial result to the type of its term

**Found by** a model testing the API.

**How it showed.** `parallel_reduce<is_prime, add>` with a `bool` term and a `long` sum gave `true`, and `int` terms overflowed, with no warning.

**Cause.** The type of the total came from the term alone, and what `combine` returned was converted to it.

**Fix.** The total is whichever of the two types holds the other, or the type of a `combine` that takes and returns one type. Any other pair is a compile error.

**Test.** `a_reduction_is_as_wide_as_what_combines_its_terms` in tests/api/conversion_cases.cpp. The refusal is in compile_test.py.

Always taking what `combine` returns was the first idea. It would break a generic lambda that adds Eigen matrices, whose result is an expression that refers to its operands.

A model reviewing the fix found that only what `combine` returns was checked. `long add(long total, int term)` suits a plain loop, but here its second operand is a total too, and was narrowed.
A parameter that cannot hold the total is now a compile error, for function objects and generic lambdas as well. So `long` terms with `int larger(int, int)` no longer compile.
