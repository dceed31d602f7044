# A reader's found result was erased, after its holders were replaced while it waited for its source

- **Found by** a model testing [the comparison of sources](result-of-another-source.md), which added that wait.
- **Showed as** no copy of a confirmed result, after a restore, the deaths of its two holders in turn, and a `cancel`. During the wait, `status` did not list it.
- **Cause.** The job took the result at once, so it was no longer set aside. Its new copies were provisional, as those of any unfinished job are.
- **Fix.** The job takes it only once its sources have ended. Until then it is listed, read and copied as set aside.
- **Test.** `test_it_is_set_aside_for_as_long_as_its_source_has_not_ended` in tests/cluster/fences/test_pasts.py. The deaths were repeated only with the tester's script.
- **Cost.** None.
- **Left.** From the code, not tried: a job that has taken its result and waits for room in `--out` still makes provisional copies of it.
