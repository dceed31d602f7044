# The solver chose one of two columns that may be z

**Found by** a model testing the solver with files as instruments export them.

- **How it showed.** Receivers under `Water Depth,Hydrophone Depth` lay on the seabed, and the field was 54% off. `Altitude,Sonar Depth` gave the altitude, and a raster's `band` number a flat floor. Each run ended with 0.
- **Cause.** A name with an unknown word always lost to one without. That suits only names like `depth_error`.
- **Fix.** A rival is dropped only if it is known to be about the axis: an error, a count, a unit, text or a bare `band`. Any other makes the file ambiguous, and it is refused.
- **Wrong first.** A model reviewing the fix found both kinds of mistake in it. One word anywhere, or a first cell of `NaN`, dropped a true rival: `Source Depth`, `Sensor Depth (positive down)`.
  And it refused `Sounding ID`, `normal_x` or `Tide Height` beside `Depth`, which e7665cb read rightly. Most words now count only in their place, and a column is text only if no cell is a number.
- **Cost.** The list cannot be whole. A name outside it, such as `Sediment Depth`, needs `--columns`.
- **Tests.** `Readers.AColumnIsNotChosenBesideAnotherThatMayBeItsAxis` and the two after it.
