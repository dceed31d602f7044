# No verdict on an uneven system

## The problem

`hmatrix` called some wrong solutions good when rows or columns differed greatly in size. [A bound from below](../bugs/solver-lost-faint-row.md), with a margin of 30, had caught the cases then known, and the next draws passed it.
Against exact fractions there were three causes.

| Cause | Example |
|---|---|
| Refinement judged a system whose rounding hides a row | An adjoint with entries from 1e-55 to 1e52 |
| The proof probed only plain substitutions, and took the transposed ones to round alike | The adjoint with rows (−7.3e-19, −1) and (−3.5e-19, −1) gave −16.3 for 0, with a bound of 5e-9 |
| At a tolerance of 1e-2 the evened factors were floats, so residuals were summed plainly. Refinement then reported errors below that rounding, and undoing the scales magnified it. | Seed 1161 of `entries`: off by 1.1, with an estimate of 1.6e-4 |

The third was found only by new families of draws, after a trial of the first two rules had passed 12,000 draws that all had a tolerance of 1e-4.

## The rule

- Refinement judges no system whose rows or columns differ by 2^20. It is evened first, with factors in doubles.
- Such a matrix gets no proof. Saved factors hold none, so those of earlier releases are judged alike.
- A third set of probes takes the adjoint's own products and substitutions, and the adjoint's bounds cover them.

Rows are measured by the probes, which costs nothing. Columns need a pass over the matrix, unless the diagonal shows them even, as it does for most kernels.

## Numbers

Right, wrong and refused. The families are in `tests/apps/hmatrix/uneven_draws.py`: seeds from 20,000, with tolerances from 1e-2 to 1e-9, against solutions to 150 digits or more.
The last two rows are 2 to 6 unknowns with entries over up to 1e±120, against exact fractions.

| Draws | 6777516b | All but the test of columns in refinement | The rule |
|---|---|---|---|
| `lines` | 1,698; 0; 302 | 1,638; 0; 362 | 1,624; 0; 376 |
| `entries` | 1,893; 0; 107 | 1,886; 0; 114 | 1,872; 0; 128 |
| `columns` | 1,734; 0; 266 | 1,718; 0; 282 | 1,621; 0; 379 |
| `complex` | 1,704; 0; 296 | 1,647; 0; 353 | 1,595; 0; 405 |
| `barely`, just under 2^20 | 1,926; 0; 74 | 1,951; 0; 49 | 1,945; 0; 55 |
| `twins` | 1,907; 0; 93 | 1,962; 0; 38 | 1,961; 0; 39 |
| The three `large` ones, with low-rank blocks | 522; 0; 78 | 519; 0; 81 | 502; 0; 98 |
| Extreme, the seeds that the rule was made on | 2,618; 20; 1,362 | 2,452; 0; 1,548 | 2,217; 0; 1,783 |
| Extreme, new seeds | 2,738; 38; 1,224 | | 2,229; 0; 1,771 |

In about 20,000 earlier draws of the families 6777516b was wrong three times, and the first trial twice. Those seeds are tests now. All this is evidence, and no theorem.

**The test of columns has caught nothing that the rest misses,** and it refuses 2% of the families and 6% of the extreme draws. We kept it because without it a faint column is left to the growth of four probes,
and the rows were once left to a test that seemed as good. If those refusals hurt, measure the evened solution's error in the caller's unknowns: today all of it is taken to lie where the scale is largest.

**The third set has caught nothing either** among even systems. It stays so that the adjoint's bound rests on no assumption about rounding.
It takes two transposed products and two substitutions of 32 columns, and one of each in a further round. With Coulomb's kernel from a table, at 5,000 points, factoring, proof and one solve took 0.88 s of CPU before and 0.95 s after.
Those are medians of 15 runs on a busy host, whose ranges overlap. The solution kept its bits.

## Wrong guesses

- We first put the third cause down to uneven columns, and built their test for it. The two wrong solutions kept every bit.
- A componentwise residual does not tell: it was under 2e-7 for all 20 wrong extreme solutions, and over 1e-4 for 23 right ones.
- Evening used to give up unless largest entries differed by 2^16. But a row's norm grows with its number of entries, so identity rows beside dense ones would be too uneven to judge and too even to scale. It now gives up only under 4.

## `troth-bem`

Its operator cannot be scaled, and a cell a million times smaller than another has a faint column by right. So it declares itself `graded`, and only its rows count. Those are potentials of like densities, which are even on any one body.
Its adjoint's rows are those columns. A first version judged them, and so refused a served adjoint on a graded mesh. Now the third set of probes is what proves that adjoint.
