# A matrix with a huge row and a huge column was called singular

**Found by** a model testing the library.

**How it showed.** A kernel of short range with a condition of 31 was refused once a row and a column, or half of each, were scaled by 1e20.

**Cause.** [Evening](solver-uneven-lines.md) scales a line by its largest entry, which may lie in a huge line that crosses it. With both kinds, either order is misled.

**Fix.** A third try starts from `paired_scales.hpp`, which makes a(i, j) as large as a(j, i) along a tree of strong pairs, and the diagonal 1. The solution is checked as before.

**Not tried.** The diagonal alone cannot tell a huge row from a huge column. Repeating the two passes changes nothing, since every line's largest entry is near 1 by then.

**Still open.** A triangular matrix has no such pairs. And all of the error is still counted on the faintest column, which is too harsh where the load hardly reaches it.
Of 624 drawn systems with short-range or triangular kernels and both kinds of line scaled, none was wrong and 23 were refused, some of them rightly.

**Tests.** `test_so_are_huge_rows_and_columns_together` in `declared_test.py`, and `tests/open/test_uneven.py`.

**Cost.** Only an uneven matrix that both orders fail on is read again, twice for each round, and factored again.
