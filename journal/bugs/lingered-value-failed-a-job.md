# A lingered value failed a sound job

- **Found by** a model testing cuts. A value of 3 MiB, with one tile 198 times, was read back as 200 MiB, in three attempts running.
- **Causes.** Its file had every slice by itself. And the keeper that ran out of memory stopped its lingerers but kept their values. A machine with no lingerer did not even do that.
- **Fix.** The file has each block once. If any machine runs out of memory in an attempt that lists a lingerer, the coordinator drops them all, with their values, and nothing counts against the job. A lingerer's error is no longer handed on, since the end of its attempt may be the cause.
- **Padding** in an argument could make a rerun look like another call. `let_linger` refuses such parameters when it is compiled.
- **Also.** 64 lingerers hashed one table of 512 MiB 64 times, and missed the keeper's 3 s. It is now hashed once, and all 64 linger.
- **Tests.** `harmless_lingering`: `test_its_values_buffers_stay_shared` and `test_a_value_that_does_not_fit_is_made_again`. `Lingering.AnErrorIsNotHandedOn` replaces its opposite. `api_compile_errors`.
- **Cost.** A long task that ends in an error must run once with no restart.
