# A founder that stopped before the cluster had opened could never open it

**Found by** two models, testing durability and the operator's tools. Ctrl-C on the first `up` was enough.

**Cause.** The keeper struck out its right to found when it started, long before the catalog was made, and a later `--machines` was ignored.

**Fix.** The right is struck out once the keeper sees a catalog, which is before it can stand for election. Until then `--machines` may change the number.

**Tests.** `tests/keepers/test_founding.py`, the first three of `FoundingTest`. It costs nothing.
