# Troth's templates could call a program's own `encode`

**Found by** a model testing the API, by reading.

**How it showed.** A function of the program named `encode`, `let_go` or `finish_with` was called in place of Troth's, and the value arrived damaged.

**Cause.** The calls were unqualified, so lookup included the namespaces of their arguments.

**Fix.** They are qualified.

**Test.** `troth_never_calls_a_function_of_the_program_by_its_name` in tests/api/conversion_cases.cpp.
