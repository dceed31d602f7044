# Tasks read the standard input at positions that depended on placement

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** A task other than the root read from wherever its machine's position happened to be.
- **Cause:** Each domain opens the input for itself.
- **Fix:** A node says where `main` left the position, and drops what the C and C++ streams had read ahead. The keeper shares the
  description, and fails the job by name if it moves in any domain but the root's, before a checkpoint or result counts. `pread`,
  `mmap` and opening `/dev/stdin` use no shared position and still work.
- **Test:** tests/attempts/test_attempts.py, `test_only_main_and_the_root_may_move_through_the_standard_input`.
- **Cost:** A program in which one task other than the root read the whole input, against the manual's advice, now fails if that
  task runs on another machine.
- **Tried:** One position for all machines would need a remote read behind descriptor 0, and the order of two readers would still
  be the schedule's. What remains: tasks that share the root's process share its position, as they would a global variable, and a
  restore does not bring that back. They are not deterministic tasks.
