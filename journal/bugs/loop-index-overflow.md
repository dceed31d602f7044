# A loop gave its body a wrapped index

**Found by** a model trying faults that users of other systems report.

**How it showed.** A body that takes an `int` got negative indices past 2^31.

**Cause.** The 64-bit index was converted in silence.

**Fix.** A range that does not fit the index, or has over 2^63 indices, is refused by name before any task is made.

**Test.** `a_range_must_fit_the_type_of_the_index` in tests/api/conversion_cases.cpp.
