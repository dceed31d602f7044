# A Fortran program linked with `-static` crashed at its end

Found by a model testing as a newcomer: SIGSEGV, and an empty output file.

**Cause.** GCC's libraries name the functions of threads weakly, and call them once any threads are linked. A static link left `pthread_mutex_destroy` null. With conda-forge's libraries `pthread_detach` was null too.

**Fix.** `guest/own_threads.cpp`, which every program has, names them all. So a C++ program with a static LAPACK is mended too.

**Test.** `test_a_static_program_ends_with_its_output`. **Cost.** None.
