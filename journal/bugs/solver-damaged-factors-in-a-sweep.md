# A bad file of factors left no `failed-*.txt`

**Found by** a model testing the solver, as a lead.

**Cause.** The archive threw its errors, and only a coroutine can catch one. `troth-bem` has none, so that GCC can build it.

**Fix.** `Archive::load` gives its refusal as a value, once every record has been checked. The library throws it, and a sweep files it under its frequency.

**Test.** `test_a_damaged_file_of_factors_fails_only_its_own_frequency`.

**Cost.** The first substitution waits until the whole file has been read.
