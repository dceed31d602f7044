# An unread error went missing among thousands that were caught

**Found by** a model testing the reports. After 5,000 errors were caught on another machine, the one that no task read was not reported. With more, caught errors were shown in its place.

**Cause.** A domain's ledger had 4,096 entries, and freed one only when the error was caught in that domain. Errors that were caught later filled it too. An error that found it full was counted, but the count was dropped if no message went with it.

**Fix.** A domain with 1,024 catches of other domains' errors asks for two waves, which take them to the throwers. The same two end the job. The ledger has an entry for every 32 KiB of the budget, and is a tree, not a list. A count with no message is reported.

A model reviewing this paused one machine, which held up the waves until the catcher's ledger was full, and caught errors were shown as unread. Catches of others' errors now have room of their own,
and a task that finds that full waits for the waves. A replay's catches are not noted.

**Rejected.** A larger ledger alone only moves the failure. Writing it to the disk would be exact, but would merge files on the thread that keeps the network alive.

**Tests.** `tests/reporting`: the three `test_an_unread_error_*`, `test_errors_that_another_machine_catches_never_fill_the_ledger`, and `test_errors_that_are_caught_while_a_machine_is_paused_are_not_shown`.

**Cost.** Up to a fortieth of a budget of over 128 MiB, in a job that throws that many errors. Tasks that catch thousands of errors wait while any machine is paused.

## Errors that find it full of uncaught ones

**How it showed.** They lost their messages. If others were caught twice, the count was 0 and nothing was reported.

**Cause.** They were only counted, and every catch that no entry matched was taken off that count.

**Fix.** Such an error needs no entry while it lives, since its parcel has the message. One byte of the parcel counts its catches, and says whether it has been sent to another domain.
If it dies with neither it is surely unread: it is counted, and the first three messages are kept. This takes no memory for each error, and is exact for errors that stay in their domain.

**Tests.** `test_an_unread_error_that_finds_the_ledger_full_keeps_its_message` and the three after it. The first replaces one that checked only the count.

**Cost.** One test of a byte as each parcel is freed, and the ledger's lock for each failure that is sent.

**Left**, in `tests/open/test_errors.py`. A copy in another domain may be passed on and caught long after the original has died, so the thrower cannot tell when it is unread without keeping an entry for it.
Such an error is only counted, and repeated catches of copies may make that count too low.
