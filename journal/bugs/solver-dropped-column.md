# A right-hand side was dropped if none of its cells began with a digit

- **Found by:** a model testing the operator's tools and the solver's files.
- **How it showed:** Under a header, a column of `(0.25)`, `-0.25 Pa` or `np.float64(0.25)` gave exit 0 and a solution with one column fewer.
- **Cause:** A column was taken for remarks unless a cell was a plain number or began with a digit.
- **Fix:** A cell counts as data if a digit comes before any letter, or after a bracket or `=`, or has decimals. The reader then quotes the cell that it cannot read.
- **Test:** `AColumnOfNumbersInAnotherSpellingIsNoRemark` in `tests/bem/readers_test.cpp`.
- **Cost:** A column of remarks such as "see 1.2" now needs `--rhs-columns`.
