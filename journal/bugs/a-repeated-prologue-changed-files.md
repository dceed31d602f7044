# A repeated prologue changed `main`'s files, and tasks' writes vanished

- **Found by** a model that tried to break [the record of a prologue](../interfaces/drivers-prologue.md). Four of its seven finds there were new with that record.
- **How it showed.** With status 0, a table that `main` wrote before it made its driver was doubled, a task's `pwrite` went nowhere or to the wrong place, and a file made with `w+` was missing on a cluster. As before, `rename`, `remove_all` and `truncate` destroyed what `main` had written since. A file that was opened by its full path was missed in silence, and a read of descriptor 3 hung.
- **Cause.** Only some changes were held back, and writes were turned into appends or kept in a copy for good. Nothing checked that a process had asked for all that the driver had read. Descriptor 3 is Troth's own in such a process.
- **Fix.** Every call that changes a path, and `system`, has the driver's outcome, and takes effect only in a node's own folder. Writes go to a stand-in until the prologue ends, and then descriptors and mappings lead to the real file. Listings are repeated entry by entry. A read that was not repeated, or of an inherited descriptor, fails the job by name.
- **Test.** `driver_process_Prologue`.
- **Cost.** None after the prologue. A child that `popen` or `fork` starts there still runs again, as do the C library's own calls.
