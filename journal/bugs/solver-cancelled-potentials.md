# Potentials that cancelled on tiny cells hid their rounding

**Found by** a model that tried graded meshes against a matrix in long doubles. 6777516b has it too.

**How it showed.** On a cone whose cells shrink from 1 m to 1e-12 m, a load on one large cell gave densities that were off by 6.5e-6. The tolerance was 1e-6, and `error` said 9.3e-8. Served solves did the same, and no adjoint did.

**Cause.** The rounding of a row was taken from its load and from its cell's own potential. On a tiny cell with no load both are next to nothing, while the large cells' potentials cancel there, and their rounding does not.

**Fix.** Every row also gets 3e-16 of the largest own potential, which no cell's potential is much above. These are the estimates for that load, by a dense inverse, with 2e-16 for the two new terms:

| Smallest cell | True error | Before | With the row's own terms | With the largest own potential |
|---|---|---|---|---|
| 1e-8 | 7.5e-9 | 4.5e-15 | 4.4e-9 | 2.0e-8 |
| 1e-10 | 6.0e-7 | 4.1e-15 | 1.3e-7 | 8.2e-7 |
| 1e-12 | 6.5e-6 | 4.6e-15 | 2.3e-6 | 1.1e-5 |

The row's own terms would take one more product with the matrix. The norm of all own potentials was not tried: it grows with the number of cells, and would refuse rough loads on even meshes.

**Test.** `test_the_potentials_of_large_cells_may_cancel_on_tiny_ones` in `trust_test.py`.

**Cost.** One small task for each panel. The estimate is too high for tiny cells that are far from the load: 1.4e-12 against a true 1e-14 for a tiny sphere beside a large one.
