# A sphere's second radial resonance passed as good

**Found by** a model testing the solver against finely divided integrals.

**How it showed.** A sphere of 320 cells at 1,520 Hz was 35% off, with `quadrature_error=0.063`.

**Cause.** The defect integrated (exp(i k r) − 1) / r by three points. That has a cone's tip at r = 0, so a cell's own entry was 10% off. At a resonance the defect's entries nearly cancel, and the mode's change came out as 0.14 for 0.59.
The property test drew only the first resonance, and its reference ignored the tip too.

**Fix.** Within reach the rule is of degree 5, and a triangle that is close to the target is cut in four, up to three times. The reference integrates along rays from the centre.

**Tests.** `test_the_second_radial_one_is_measured_as_well_as_the_first` and `test_so_is_each_beside_a_later_resonance`.

**Cost.** The defect's near entries take about three times the evaluations. No solution changes.
