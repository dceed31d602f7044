# A memo's uncaught errors were not reported

**Found by** a model testing the programming model.

**How it showed.** Five tasks threw and one error was caught, but `unread_errors` was 0.

**Cause.** A table's task is named by its key without the futures, whose addresses differ between runs. The ledger knew an error by that name and its text, so one catch cleared all five.

**Fix.** For such tasks the ledger also goes by the result's address. The text, which a result may hold, is unchanged.

**Test.** `table_errors_count_apart`, in tests/programs/tables.

**Cost.** None.
