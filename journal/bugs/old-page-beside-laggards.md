# An old page hid a record when the other logs lagged

- **Found by** the project's own documents.
- **Showed as** a record that was gone after a restart, though two of three databases had it.
- **Cause.** Only copies with equal logs were compared. A power cut often leaves one log a write ahead, and that copy was then believed alone. Its own checks cover only the changes since the last compaction.
- **Fix.** A copy whose log is the start of the newest votes too. It first takes the newest copy's state of each key that the entries which it lacks name.
- **Test.** tests/catalog/test_databases.py, `test_an_old_page_in_the_only_database_whose_log_is_the_newest`. It also checks that the laggards bring back no deleted record.
- **Weighed.** Replaying the log would serve only founders, in eras of under 128 MB of writes.
- **Cost.** A restart reads those copies too, side by side.
- **Again.** The test lost the record on a host that stalled. Laggards of an earlier term had no vote, nor had one whose reading timed out. An election shows the same loss. Such a log now votes if its last entry has the same term in the newest, and a copy is believed alone only once the others have failed repeatedly. Nor is it if the entries that they lack are slow to come; no test covers that.
- **Left.** If every other copy is lost, has an entry that etcd replaced, or is over 256 entries behind, there is nothing to compare. That was [mended later](old-page-in-a-lone-copy.md).
