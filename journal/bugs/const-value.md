# A const struct was written by its hook and read by its members

**Found by** a model testing the API.

**How it showed.** A task that returned `const Particle` gave `{3, 0}` for `{3, 1.5}`.

**Cause.** `encode` deduced the type without `const`, and `decode<const T>` found no `value_traits`. A `const long double` was likewise written as 10 bytes and read as 16.

**Fix.** `decode` drops qualifiers in one place, and so do the tests of what is flat.

**Test.** `a_const_value_is_read_as_it_was_written` in tests/api/conversion_cases.cpp.

A partial specialisation of `value_traits` for `const T` looked simpler, but is ambiguous beside a program's own constrained one.
