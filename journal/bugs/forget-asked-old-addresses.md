# After a move, `forget` said that sound results would be lost

**Found by** a model testing the operator's tools. Two of three folders were restored at new addresses, and only `--force` would forget the third.

**Cause.** With no coordinator, the other holders were called at the addresses in the stalled catalog.

**Fix.** Keepers remember who has greeted them, and `forget` tries those addresses too. A keeper counts only if it answers with the holder's name.

**Tests.** `test_forget_finds_the_other_holder_at_its_new_address`.

**Cost.** None.
