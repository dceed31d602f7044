# A faint column took a solution past its tolerance

With one column scaled by 1e-14 and a tolerance of 1e-5, `hmatrix::solve` accepted an error of 25 times that. Such a row did likewise to the adjoint.

Refinement found its residuals in plain doubles whenever the factors were in floats, on the belief that a matrix which floats can invert is well conditioned. Scaling does not trouble floats, though.
So the faint column's unknown got the residual's rounding, times 1e14, and now and then two steps drew nearly the same and the correction looked small.

**Wrong guess:** that it was enough to distrust one small correction. Once a probe had grown, I bounded the error by the probes. The worst case rose to 85 times, since a probe's own rounding shrinks with it.
Probes that grow now also turn on the exact sums. Over 8 scales and 4 tolerances, the worst accepted error is then 0.005 of the tolerance.

Both changes are kept, and the second was not tried alone. The first adds the growth times the rounding of a double to the error, so it refuses some solves of a matrix that is singular to that precision, which might have been right.
