# Promises that shared a forwarded value got a copy each in a checkpoint

**Found by** a model testing the core.

**How it showed.** 2,000 tasks returned one future, of a list of 10,000 futures. The job had 21 MiB, its checkpoint 326 MB, and no restore fitted.

**Cause.** The cells shared a parcel, but the saver wrote its tables for each, and the loader made a parcel for each.

**Fix.** Cells with one parcel share one record, which lists their addresses. It is written anew when a cell joins them. One that has died
stays listed, and goes again at the end of a restore. A domain that takes only some of the addresses does not keep the record.

**Test.** `tests/restores`, `test_promises_that_share_a_forwarded_value`.

**Cost.** A new kind of record. A checkpoint is read only by the program that wrote it, so nothing needs migrating.

**Left.** A buffer of up to 256 bytes that different values share is still restored once for each.
