# Degrees passed for metres when heights were in km

**Found by** a model testing the solver.

- **How it showed.** A grid 2° wide with `--height-units km` was solved as 2 m wide and 200 m deep.
- **Cause.** The rule that compares the depth with the span used the file's numbers, not metres.
- **Fix and test.** It converts them first, also where it passes over markers, or 20,000 cm would be one. `Readers.DegreesAreNeverTakenForMetres`.
