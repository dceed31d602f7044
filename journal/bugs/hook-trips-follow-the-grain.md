# The grain chose how often a loop's result passed through its hook

**Found by** a model testing the core.

**How it showed.** A sparse sum in an `unordered_map` had another order, and so another total, at each grain and from call to call.

**Cause.** A result is saved and loaded at each edge between tasks, and that hook changed the table's order.

**Fix.** A loop whose results hold a hook or an `any` has fixed tasks, unless the hook says that it is `exact`. Those for Eigen do.

**Test.** `same_bits`, whose `Traveller` counts its trips.

**Cost.** Such a loop ignores its grain and never merges, so it takes about 2 ms and a few thousand encodings.

A trip after every call was rejected, since it would cost far more than a small term.
