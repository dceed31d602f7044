# Suspected faults of the solver that have no fix

| Suspicion | Why it stands |
|---|---|
| An unlabelled weighted mean, a maximum at a grid's missing corner, or a total in place of a load's missing row is read as data. `1.125` is a decimal, and a rising `id` is a label. | Each such file has the very bytes of a sound one. Refusing it would refuse that one too. |
| `hmatrix::factor` keeps an operator, and `troth-bem` only estimates its memory, so a job that fitted may not | Cold values go to the disk. `kriging 30000` gave one result under `--memory 400M` and `150M`, in 12 and 20 s, with over 10 GB evicted in each. |
| A matrix with a column of 1e-14 times the rest is refused for a load that hardly needs that column. [Other loads are solved](solver-uneven-lines.md). | The load's last digit then moves the solution past the tolerance, so "too ill-conditioned" is true. An error breaks no promise. |
| A first label with an accent that the others lack is a question | Its form differs, as a summary's does, and the message names the option. A no-break space now counts as a blank. |
