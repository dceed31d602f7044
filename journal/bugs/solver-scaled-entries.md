# A regular matrix of very small or very large entries was called singular

**Found by** a model testing the solver's library.

**How it showed.** A well-conditioned kernel was refused once it was multiplied by 1e-140 or less, or by 1e160 or more. A sweep from 1e-310 to 1e300 found no wrong solution, only this refusal.

**Cause.** Cross approximation, truncation and the choice of a pivot's form all square the entries, in doubles.

**Fix.** `KernelMatrix` multiplies its entries and the loads by one power of two, which changes no digit. It is 1 if any row's entries at the diagonal are between 1e-130 and 1e145, so that
ordinary solutions keep their bits and saved factors still open. Factors that were saved from entries just outside that range are refused as another matrix's.
A matrix whose own entries span more than about 280 decades is still refused.

**Wrong first.** The scale came from the first 16 rows. A model reviewing that showed a penalty of 1e146 on those rows shrinking all the others, and a load that vanished when scaled giving zeros with no error.
Such a load is now refused by name.

**Wrong second.** Another reviewing model showed that one identity row then turned the scaling off, and that a pulse was refused because its far tail underflowed.
Rows with nothing beside their diagonal now count only if there are no others, so factors saved from such a matrix just outside the range are refused too. A load is refused only if what it loses passes its rounding.
Judging by the column's largest entry would not do: a scaled identity row has a tiny load that matters as much as any, so each load is measured against its own row.

**Test.** `test_entries_whose_squares_are_no_doubles` and the four after it, in `tests/hmatrix/kernels_test.py`. The fix costs one multiplication an entry, and was not timed.
