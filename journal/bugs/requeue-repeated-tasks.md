# `scontrol requeue` was still listed as repeating tasks

- **Found by** a model reading the documents. [Its fix](../recovery/giving-way.md) had never been tried on that case.
- **Outcome.** On a real Slurm with three busy nodes, a chain of 696 steps went through three requeues, and repeated none. The first case, with `troth-hlu`, was not run again.
