# A driver exited with 0 and dropped its calls, or never exited

- **Found by** a model that tested drivers.
- **How it showed.** `exit(0)` in a signal's handler cancelled the job in silence, if the thread was in `get()`. By reading, so did `exit(256)`. A program whose `main` ended with `pthread_exit` never ended, and `while (wait(NULL) > 0)` never returned.
- **Cause.** The exit handler took a waiting thread for one that held the driver's lock. The driver's own thread kept the process alive, and its one child counted as the program's.
- **Fix.** A thread that waits admits signals only while it has no lock, and the exit handler takes over its wait. If the lock is held, the program is told and exits with 1. The driver's thread ends when it is the last. The child is hidden from waits, as nodes are.
- **Test.** `driver_process_Ending`.
- **Cost.** Three more system calls each time a waiting thread sleeps, and a reading of `/proc/self/stat` 20 times a second.
