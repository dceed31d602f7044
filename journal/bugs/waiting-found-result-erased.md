# A reader's found result was erased, after its holders were replaced while it waited for its source

- **Found by** a model testing [the comparison of sources](result-of-another-source.md), which added that wait.
- **Showed as** no copy of a confirmed result, after a restore, the deaths of its two holders in turn, and a `cancel`. During the wait, `status` did not list it.
- **Cause.** The job took the result at once, so it was no longer set aside. Its new copies were provisional, as those of any unfinished job are.
- **Fix.** The job takes it only once its sources have ended. Until then it is listed, read and copied as set aside.
- **Test.** `test_it_is_set_aside_for_as_long_as_its_source_has_not_ended` in tests/cluster/fences/test_pasts.py. The deaths were repeated only with the tester's script.
- **Cost.** None.

## While it waited for room in `--out`

That fix left a job that had taken its result, or made the same bytes again, and then waited. It wanted the confirmed copies, so they were not set aside, and it replaced a lost one with a provisional copy.
Once both had been replaced, a `cancel` erased the result. The test showed it on two machines.

The coordinator now remembers which results and segments machines have shown as confirmed, and has their copies made with no mark. To treat the job as recorded would have dropped the last check of its first holder.
The test is `test_a_cancel_takes_no_confirmed_result_whose_copies_were_made_again_meanwhile`.
