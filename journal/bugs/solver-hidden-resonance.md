# A second body or a symmetric load hid a resonance

**Found by** a model testing the solver against a sphere's series.

**How it showed.** Densities were 22 to 42% off with `quadrature_error` under 0.1. A served solver gave a later load that `troth-bem --rhs` refused.

**Cause.** Where the exact operator is singular, the solution lacks the resonant mode, so the change to first order is small. The one probe for that was the first solution, turned over the whole mesh's diameter. Later loads had no check.

**Fix.** `resonance.hpp` multiplies eight random densities by A⁻¹D until they have dwindled too far for an eigenvalue of 0.2, or their rate has settled. Below 0.2, each load's own change is divided by one less that rate.
A served solver keeps the defect D, and checks every solve and adjoint as the first.

**The choice of 0.2.** Refusing at the limit of 0.1 would need no check of later loads for this cause, but would double the refused band, in which a plane wave is solved rightly. It would also leave later loads unchecked for Laplace's equation.

**Tests.** `Resonance` and `Drawn` in `trust_test.py`, and `test_a_later_load_is_checked_as_the_first_is`.

**Cost.** A few more rough products for each frequency of a mesh. A served mesh keeps the defect's near blocks, and each solve takes one more product and substitution.
