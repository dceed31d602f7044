# A row of totals was read as a sounding

**Found by** a model reviewing the solver's readers with files as spreadsheets save them.

- **How it showed.** A last row `Total,10000800,132000600,643.76` stretched the surface to that point, with exit 0.
- **Cause.** Its label was in a column that is not read, and its sums are plain numbers.
- **Fix.** A row labelled as a total or a mean in the first column is refused, unless the first row is labelled so too. Only English labels are known.
- **Test.** `Readers.ARowOfTotalsIsNoPoint`.
