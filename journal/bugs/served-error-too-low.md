# A served solve's `error` was hundreds of times too low

Found by a model testing the solver, on a mesh with very small cells.

**Cause.** The service computed what the entries' last digits change, and refused a solve where that passed the tolerance. But it reported only the bound against the matrix as stored.

**Fix.** A program's check now returns a `Verdict` with that figure, and the larger is reported, as for a job's own load. The manual says which part is an estimate.

**Test.** `bem_served`. **Cost.** None.
