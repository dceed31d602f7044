# A cached copy of a job's variables could stay for a day

- **Found by** a model reviewing the keeper.
- **Showed as** a secret in `cache/` after its job was deleted.
- **Cause.** The file was known by its first line. If that was damaged, or one read failed, it passed for an input.
- **Fix.** A cached file of up to 16 MiB stays only once it has been read whole, has passed its checksum and has another first line. No failure is remembered.
- **Test.** `test_a_cached_copy_that_is_damaged_does_not_stay` in tests/cluster/variables.
- **Cost.** One more read of each such file.
- **Considered.** Dropping every small file once it is idle needs no special case, but each job would then upload its small inputs again. Having callers mark the file takes three protocols, and a restart forgets the mark.
