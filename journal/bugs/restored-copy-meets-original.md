# A cluster restored on other machines called the original

**Found by** a model testing histories, with a drill of restoring a backup.

**Cause.** The copy has the original's id, and kept the addresses that its disks named. As soon as it missed a holder it searched them, and the side with the later era took the other over.

**Fix.** An address is not searched once its machine has been heard at another. A copy that is started while the original runs, and reaches it before its own machines have all met, is still taken for part of it.

**Test.** `tests/catalog/test_moving.py`, `test_a_copy_that_runs_elsewhere_leaves_the_original_alone`. It costs nothing.
