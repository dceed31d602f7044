# A held job's checkpoint was moved and counted unchecked

**Found by** a model reviewing the keeper, and reproduced by one testing its leads. Retiring the sound copy left two damaged ones. `forget` gave up the last copies with no `--force`.

**Cause.** Only a node could tell a damaged checkpoint file, as it loaded it. `forget` looked at no checkpoint.

**Fix.** A part's index has the hash of each file. A file is checked before it is given to another machine, and dropped if it is damaged. The copies that stay are read when a holder leaves or dies, and a trunk's every six hours. Each part is a row in [the account](../storage/one-account.md).

**Tests.** `test_a_damaged_copy_is_replaced_before_the_sound_one_retires` and `LossTest.test_forget`.

**Cost.** The keeper reads each new checkpoint file once more before the commit. Parts that an earlier release saved have no hashes, and are checked only by their sizes.
