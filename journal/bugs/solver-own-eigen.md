# A program that used Eigen beside the library crashed

**Found by** a model testing programs as users build them.

**How it showed.** A crash in `free`, below a tolerance of 1e-5, when the program was compiled without `-march`.

**Cause.** Both had instances of Eigen's templates under one name, with different alignments. The linker kept one of each, so one side freed what the other had allocated.

**Fix.** The library's Eigen is in a namespace of its own.

**Test.** `tests/hmatrix/own_eigen.cpp`, which is linked into the program of `library_test.py`. It costs nothing.
