# The solver chose one of two columns that may be z

**Found by** a model testing the solver with files as instruments export them.

- **How it showed.** Receivers under `Water Depth,Hydrophone Depth` lay on the seabed, and the field was 54% off. `Altitude,Sonar Depth` gave the altitude, and a raster's `band` number a flat floor. Each run ended with 0.
- **Cause.** A name with an unknown word always lost to one without. That suits only names like `depth_error`.
- **Fix.** A rival is dropped only if it is known to be about the axis: an error, a count, a unit, text or a bare `band`. Any other makes the file ambiguous, and it is refused.
- **Test.** `Readers.AColumnIsNotChosenBesideAnotherThatMayBeItsAxis`.
