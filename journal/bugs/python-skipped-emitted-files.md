# Python skipped emitted files after a restore

- **Found by** a model testing [the fix for a found result's letters](found-result-lacked-its-letters.md).
- **Showed as** a `job.emitted()` that was under way when the catalog was restored. It gave eight files twice and eight never, and ended with no error.
- **Cause.** It asked for files by their position, and a restored catalog can give them other positions, or other bytes.
- **Fix.** It remembers what it has given, and lists the files again at the job's end. It raises if one that it gave has other bytes or is gone.
- **Test.** `IterationTest` in tests/cluster/account/test_found_letters.py.
- **Cost.** One more request for each 1,000 files, and a name and a hash in memory for each.
