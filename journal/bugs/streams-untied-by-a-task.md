# Output was lost after a task had called `sync_with_stdio(false)`

**Found by** a model testing the fix for a `main` that makes that call.

**How it showed.** What tasks then printed with `std::cout` never appeared, under a keeper or from a forked node.

**Cause.** The call gives the streams buffers, which such a node ends without flushing. Troth looked for them only once, as the job began.

**Fix.** The linker sends the call through Troth, which then makes the streams flush after each write.

**Test.** `test_what_a_task_prints_after_it_has_untied_the_streams_appears` in tests/attempts/test_attempts.py.

**Cost.** A system call for each write to those streams, as after the same call in `main`.
