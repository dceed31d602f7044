# A retirement left a done result one copy, on a machine that was off

- **Found by** a model reviewing the admitted bugs. [An earlier fix](marked-copy-let-go.md) had left it.
- **Cause.** The leaver's copy was still marked as provisional. It was kept only while a listed machine was unheard, and its other holder had joined after the backup.
- **Fix.** A leaver's marked file is copied with its mark, unless its job is known to have no lost past. So nobody need know the other holder, and no drain waits for an absent machine any more.
- **Wrong guess.** That the request for a provisional result would serve. That one may delete the job's checkpoint to make room, so the request for unrecorded letters is used.
- **Test.** `test_a_marked_file_is_copied_with_its_mark_while_its_other_holder_is_away`, which replaces the test of the wait.
- **Cost.** After a restart, a leftover that was truly never confirmed is copied too.
