# A job whose result held a memo failed

**Found by** a model testing the programming model.

**How it showed.** After all its work, it failed with "the task was dropped, since nobody could read its result".

**Cause.** The result's text waited for the table's own futures, which are set only when it goes.

**Fix.** A table is written as `memo`.

**Test.** `table_in_the_result`, in tests/programs/tables.

**Cost.** None.
