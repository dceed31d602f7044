# A further solve without the kernel, and a library compiled in advance

**Problem.** An inversion factors once and solves hundreds of times. Each solve approximated the whole matrix again to check itself, or read every entry up to 65,536 points.
That was 20 to 40 substitutions. And each edit of a kernel took 28 s to compile.

**The roofline.** A checked solve is two substitutions and one product, and all three only stream memory. The operator has about 2.5 times the factors' bytes, so the floor is about 4.5 substitutions
once neither fits a cache. Small systems do better, since their substitution is mostly tasks.

## The proof

| Option | Why not, or what it gave |
|---|---|
| Check the first solve, and trust the factors for the rest | Another load can have a far larger error. Not built. |
| Prove a fixed number of steps for every load | The worst load would set the cost of all. Not built. |
| Bound the norms by the largest image of four probes, as refinement does | At the same confidence that is 10 times the Frobenius norm. Floats could then not hold the operator. |
| **Bound them by the 2-norm of the images of 16 probes** | About 0.7 times the Frobenius norm, since the images are nearly orthogonal. |
| Prove the adjoint with products of the transpose | A second reading of every entry. The same norm is that of (A − K) F⁻¹, which needs only 16 more columns of the first. |
| Prove at the second solve | A task cannot know that it is the second, so `factor` proves, and `many_solves = false` declines. |

At 100,000 points and a tolerance of 1e-4, blocks of 1e-7 gave a lag of 0.013 and a bias of 3.9e-5. The kriging example needed 1e-13, which a second trial finds from the first's bias.
A wrong guess was that a small dense matrix needs no care: there K and A round alike, their difference is zero, and the proof would miss the rounding of a residual. So K is applied to 0.7 times the probes.
A kernel computed in floats has full rank at such tolerances, so ranks are capped, and the proof is given up past the cap.

Coulomb's kernel on a sphere, one core of a shared host, single runs. The last column has [touching blocks compressed](bem-on-a-cluster.md#fewer-tasks-and-narrow-strips) too, and was taken under heavy load, as was hmat-oss at 100,000.

| Seconds at 10,000; 100,000 points | hmat-oss | Before | With the proof | Today |
|---|---|---|---|---|
| Factor and first solve | 2.0; 48 | 1.30; 13.0 | 1.19; 17.6 | 0.80; 13.9 |
| One more load | 0.009; 0.13 | 0.38; 2.3 | 0.026; 0.30 | 0.017; 0.31 |
| 100 more | 0.052; 1.3 | 0.70; 6.8 | 0.29; 4.0 | 0.19; 3.6 |
| A bare substitution | | 0.009; 0.10 | 0.006; 0.095 | 0.007; 0.061 |
| Peak GB, with the 100 loads | | 0.18; 1.3 | 0.26; 2.7 | 0.23; 2.6 |

A quarter of the 17.6 s was the first touch of fresh memory. The kriging example at 30,000 points fell from 17 s to 8 on two cores, because its kernel's loops are now vectorised, and rose from 0.5 GB to 1.3.

| Tried for a quicker product | Result |
|---|---|
| Reading floats in place, and not through a widened copy | Kept. It is the whole gain of the substitution in the third column. |
| η of 16 and 40 for the operator | The same memory within 1%, and a larger bias |
| Prefetching 1, 4 or 32 kB of the next block | No gain |
| 16-bit tails, or shared bases for each cluster | Not built. They are the way to a smaller operator. |

The one reading of every entry up to 65,536 points stays, in the proof, since it catches a kernel that is wrongly declared smooth. So only a first solve still has a step there: `troth-bem` takes 6.8 CPU seconds at 65,536 and 4.4 at 69,696.

## Beside hmat-oss on a quiet machine

The same kernel on one core of a 32-core EPYC virtual machine, three times, with other timings on other cores. A further load is the median of three. The aim was 3 times hmat-oss.

| | Points | Troth | hmat-oss | Ratio |
|---|---|---|---|---|
| Factor and first solve, s | 10,000 | 1.59, 1.16, 1.10 | 2.57, 2.61, 2.63 | 0.62, 0.45, 0.42 |
| | 100,000 | 21.7, 21.4, 18.7 | 52.0, 56.2, 52.3 | 0.42, 0.38, 0.36 |
| One more load, ms | 10,000 | 20, 21, 23 | 9, 11, 10 | 2.2, 1.9, 2.3 |
| | 100,000 | 366, 346, 344 | 125, 136, 137 | 2.9, 2.5, 2.5 |
| 100 more at once, s | 10,000 | 0.33, 0.35, 0.33 | 0.096, 0.098, 0.106 | **3.5, 3.6, 3.1** |
| | 100,000 | 6.6, 7.4, 6.8 | 1.56, 1.51, 1.67 | **4.2, 4.9, 4.0** |

Troth's residuals were 2e-8 and 7e-9, and hmat-oss's 4e-5 and 6e-5. tests/python/served_kernel.cpp compiled and linked in 4.4, 4.7 and 4.4 s.

## Compiling

| Option | Why not, or what it gave |
|---|---|
| Compile only the dozen tasks that read the kernel | An estimated 0.3 s each, over the 2.6 s of any program |
| Pack the kernel into bytes | A kernel with a large vector would be decoded by every task, and a replay would compare its padding |
| **`troth::any`, which writes and reads through the kernel's own codec** | 2.9 s to compile the example and 0.6 to link it. The kernel is borrowed and shared as before. |

## The proof and the readings of the kernel in 0.4.0

`factor` and `load` also compress the matrix far more finely than the factors, and keep that. From the products of every entry with 64 random vectors they bound the error that the two can leave
for any right-hand side. The adjoint is tried with its own products and substitutions. A saved file holds no proof. A solve is then usually two substitutions and one product, and never calls the kernel.

| Case | What happens |
|---|---|
| The usual one | The operator takes about twice the factors' memory, and more if the matrix is ill-conditioned. The proof's time grows as N², and passes that of the factors at about 10,000 points. |
| `many_solves = false` | Neither is spent, and each solve reads the kernel again, at 10 to 100 times the cost. It suits a single solve, or a job that only saves. |
| No proof can be had | Likewise. That is so for an uneven matrix, below a tolerance of about 1e-10, for a condition near 1e13 times the tolerance, and for a kernel with noise in its last digits, such as one computed in floats. |

Nothing is assumed of a kernel: it may have a compact support, jumps or spikes, and points may repeat. So every entry is read: once by `factor`, once or twice for
the proof (without one, once for each step of a `solve`), and once by `save` or `load`. Memory grows as N log N, but this time grows as N²,
and passes that of the factoring at 10,000 to 20,000 points.

The first factors are then made from samples of the far blocks, which saves one of those readings. Every check still reads every entry at any size, so the declaration
cannot spoil a result. If samples miss what matters, as they do in a kernel whose range is near the points' spacing, the matrix is factored again from every entry.

A file from 0.3.0 or earlier may have no hash of the far entries. `load` then tries its factors on every row. They are an error unless they fit within the tolerance, or within four times what new factors from samples do.
