# The processes that run a driver's tasks ran its exit handlers

- **Found by** a model that tested the clients.
- **How it showed.** A global's destructor, which removed the output unless `main` had finished it, removed a finished result. A global stream's first lines were written twice, or became zeros.
- **Cause.** Those processes left by `exit`, with globals that had seen none of `main`'s work, and they opened its files anew.
- **Fix.** They flush the standard streams and leave by `_Exit`. What their prologue writes goes nowhere, and only tasks' writes reach such a file.
- **Test.** `driver_process_Prologue`.
- **Cost.** A task must flush a C++ stream or a Fortran unit of its own, as on every other node.
