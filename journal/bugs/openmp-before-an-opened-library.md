# OpenMP pins every worker if Troth is only in a library

**Still open.** The test is in `tests/open/test_variables.py`.

**Cause.** Only a program can remove `OMP_PROC_BIND` before OpenMP reads it.

**Tried.** Each thread asked `omp_get_place_num`, at which OpenMP pins it once and for all, and was then to take all of OpenMP's places. The test still had one core, and `strace` showed that the mask was never widened. Why was not found.
