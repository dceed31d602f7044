# A matrix with a very faint column was called singular

**Found by** a model testing the library.

**How it showed.** With one column scaled by 1e-20 or 1e30, or one row by 1e-200, every solve was refused. Evened, the matrix is well conditioned.

**Cause.** A faint column gives the upper factor a huge row, and truncation against that row loses all the others. Finer factors gain only three digits each.
It had been put down to the floor for rounding in the [error's estimate](solver-faint-column.md), but columns down to 1e-14 pass that.

**Fix.** Once all else has failed, `evened.hpp` scales the columns and then the rows by powers of two, and factors that. The scaled solution's error counts as if it all lay on the faintest column.
So a load is refused if its own last digits would move the solution by about the tolerance, and in [a few other cases](solver-huge-row-and-column.md).

**Wrong guess.** That one order serves. With a kernel of short range, a huge row sets the scale of only the columns near it, and a later tester found that still refused. So the rows go first in a second try.

**What was not done.** Evening every matrix first would change the bits of solves that are right today, and the fingerprints of saved factors.

**Test.** `test_rows_and_columns_of_any_size_are_evened` in `declared_test.py`.

**Cost.** Each such solve factors several times. A matrix that is truly singular is read four more times before its error.
