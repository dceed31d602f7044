# Tasks read the standard input at positions that depend on placement (partly open)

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
- **Still open:** a task that reads after a restore starts where `main` left off, even if a saved task had read on. To count
  earlier attempts would fail a root that rightly reads again as it is replayed. A direct run with several nodes is not checked, nor a program whose `main` has started a thread, which may be the reader.
  The test is in tests/open/test_process_habits.py.
