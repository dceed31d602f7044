# A note of whose an input is outlived a kill

**Found by** CI, in one run of `test_the_inputs_of_a_submission_that_was_never_recorded_go`.

- **Cause.** A keeper writes the note before it keeps the file, and drops it if that fails. A kill in between left a note with no file, and notes went only with their files.
- **Fix.** A keeper that starts drops such notes, and drafts of notes.
- **Test.** `test_the_note_of_inputs_that_were_about_to_be_kept_goes` makes that disk. The old test's steps and assertions are unchanged.
