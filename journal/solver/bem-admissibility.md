# Which blocks the solver compresses

**Problem.** A profile of `troth-bem` put a third of its time in the runtime, mostly on tasks with hundreds of small
inputs. Fewer, larger blocks mean fewer inputs, but higher ranks on the chain of pivots.

The machine was too loaded to time, so the solver was instrumented to count instead. The model charges each kernel
3 µs, its flops at 40 Gflop/s and its misses of a 1 MiB cache at 25 GB/s. 65,536 unknowns, tolerance 1e-4:

| Rule | Kernel tasks | Gflop | Factors, MB | Residual | Model work, s | Model path, s |
|---|---|---|---|---|---|---|
| η = 2, as in `troth-hlu` | 444k | 71 | 709 | 8.1e-6 | 4.01 | 0.093 |
| **η = 4** | 300k | 61 | 660 | 9.0e-6 | 3.17 | 0.095 |
| η = 30 | 153k | 63 | 505 | 9.5e-6 | 2.51 | 0.135 |
| η = 4, and every block up to 64 rows | 321k | 57 | 513 | 9.3e-6 | 2.91 | 0.103 |
| η = 4, and every block up to 256 rows | 140k | 71 | 512 | 9.5e-6 | 2.70 | 0.161 |
| η = 4, and every block up to 512 rows | 113k | 101 | 546 | 9.8e-6 | 3.47 | 0.249 |

η = 4 saves work at no cost in path. A large η is a trick of the built-in grid, whose neighbouring clusters always
have a gap. Compressing every small block is its general form (`experiments/bem-weak-admissibility`). Up to 256 rows it
took 26% less CPU on a meshed sphere, 30% less on a graded mesh with a thin gap and 19% less for Helmholtz, in single
runs side by side on the loaded machine.

It lost for two reasons. It halves the parallelism, which is already the limit for one system. And the smooth load
above hides a loss of accuracy: in the test against a dense solve, which has a random load, the residual rose past the
tolerance to 1.5e-4, because the largest off-diagonal blocks are now the ones truncated.
