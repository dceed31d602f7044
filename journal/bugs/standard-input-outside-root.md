# Tasks read the standard input at positions that depend on placement

The fixes below have all been deleted, for the rule in [standard-input.md](../interfaces/standard-input.md).

- **Found by:** the project's own manual, which admits it.
- **How it shows:** two tasks on two machines each read the whole input, where in a direct run the second finds it used up.
- **Cause:** each domain opens the input for itself.
- **Tried, and undone:** the keeper shared each domain's description, and failed the job by name if its position moved after
  `main` in any domain but the first. A model testing that found that it failed programs which follow the manual: the root is
  not pinned, so it is stolen in about one job of 200 on six machines, and after a loss it is replayed anywhere. That was worse
  than a wrong answer from tasks that are not deterministic.
- **Fix:** each node has its own position, and gives back what `main` had read ahead. It reports whether that has moved, with the
  libraries that it has opened. If two nodes of one attempt have read, the job fails by name before a checkpoint or result counts.
  The root may run anywhere, and a coroutine never leaves its node.
- **Test:** `test_only_one_node_may_read_the_standard_input_after_main` in tests/attempts/test_attempts.py.
- **Cost:** a job fails if tasks on two nodes each rewind the input and read it, against the manual's advice.

## After a restore, in a direct run, and beside a thread

- **Found by:** the model that wrote the fix, and a model reviewing it.
- **How it showed:** Two tasks that read "1 2" in turn gave 11 or 10.
- **Cause:** A restored node starts where `main` left off, and earlier attempts' readers were forgotten so that the root could be replayed. Direct runs and programs with threads were not watched.
- **Fix:** Workers say when the root's code runs and when a replay ends, so a node knows whether only the root has read, and where replays left the input. A checkpoint keeps that.
  If another task has read, a later attempt may read only if its replays reached the place at the cut. A direct run watches its streams' buffers, since its nodes share the descriptor.
  Beside `main`'s threads, a move counts if none of them has run meanwhile.
- **Tried:** A model testing this found two faults. Giving back what `stdin` had read ahead spoilt the reads of a thread that took no lock, so beside threads the streams are now only looked at.
  And a coroutine that was the only reader failed, since it reads on while its checkpoint is saved. Replays now need only reach the place that the input had when the last step from before the cut ended.
  The place as the cut began missed a long task that read late.
- **Test:** tests/process/test_input.py.
- **Cost:** A test of one pointer for each task, and with an input two system calls for each step of the root. A coroutine other than the root fails the job if it read on while another worker was still in a step from before the cut,
  though it would have read rightly.

## Beside a busy thread, and beside a long task

- **Found by:** the model that wrote the fix above.
- **How it showed:** While a thread of `main`'s spun, two tasks on two machines both read the first number. A task that read during a step of the root was taken for the root, and its place was lost without an error.
  And the only reader, a coroutine, failed after a recovery if it had read on while the cut waited for another task.
- **Cause:** The place in the input says that somebody has read, but not who.
- **Fix:** Two things now say who. `std::cin` is tied to a stream of Troth's, which each input function flushes on its caller's thread: that gives the task and its epoch.
  For other functions, a move is put down to `main`'s threads only if the kernel's count of the bytes that they have read can explain it. What `stdin` has read ahead is given back before `main` starts its first thread, so that a thread's reading shows in that count.
- **Then** a model reviewing it found that a loader thread was refused if it read through a thread of its own, or from `std::cin`'s own buffer past the tie. A fix for both was undone, as below.
  And a task's own thread that used `std::cin` had been taken for one of `main`'s.
- **Rejected:** Wrapping the C library's input functions. There are over thirty, some are inline, and they differ between its releases. Holding new steps until the old have ended would hang a task that waits for a new one.
  Giving back what was read ahead once threads run had already spoilt a reader.
- **Test:** tests/process/test_input.py, from `test_tasks_are_watched_beside_a_busy_thread`.
- **Cost:** A virtual call and three loads for each use of `std::cin`, in a job that was sent an input. Suppose that `main` reads with `scanf` while it already has a thread, and a thread goes on with `scanf` from what was read ahead, on two machines, after tasks have begun.
  Nothing tells that from tasks that do so, and the job fails by name. The same holds for a thread that goes past `std::cin`'s tie. It has an open test.
- **Left** for tasks that use the C library's functions or replace the tie: the kernel's count does not say which file a thread has read, and nothing says which of two steps read from a buffer.
  So such a task is missed beside a thread that reads files, or during a step of the root, and such a coroutine can still fail.

**Undone.** A thread of `main`'s that started a helper was for a time taken to have read anything, and so was any busy thread if only `std::cin`'s buffer had moved. That let two kinds of correct loader through.
A model reviewing it showed tasks on two machines reading the same input with no error, so such loaders are refused again.

## A loader that unties `std::cin`

- **Found by:** the model that wrote tests for the loaders above.
- **How it showed:** After `sync_with_stdio(false)`, `main` read a header before it started any thread, as advised. A loader that untied `std::cin` and read on was still taken for tasks on two machines.
- **Cause:** Only what `stdin` had read ahead was given back before the first thread, so the loader read from `std::cin`'s own buffer and the kernel counted nothing.
- **Fix:** That buffer is given back too. It makes no excuse for tasks, since the loader must now be seen to have read.
- **Test:** `test_a_thread_may_read_beside_a_busy_one_with_any_function`.
- **Weighed:** To count a helper among `main`'s threads, by its own bytes or once it uses `std::cin`, would let its loader through. It would also excuse tasks that use `scanf` beside it, which now fail by name.
  To blame tasks whenever a worker has read any file would end the wrong answer, and fail every loader beside such tasks. Both loaders that are still refused have open tests.
- **Then** a model reviewing it crashed a program at `pthread_create`. The fix asked `dynamic_cast` about `std::cin`'s buffer, which may be that of a stream that has gone, or have no RTTI.
  Now the library's own buffer is noted at `sync_with_stdio(false)`, and only pointers are compared (`test_a_thread_may_start_once_the_buffer_of_cin_has_gone`).
