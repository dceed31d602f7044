# A library that was away for seconds failed a job, or sent it to its root

- **Found by** a model checking histories of requests.
- **Showed as** a job with checkpoints that failed because a shared folder was mounted 15 s after the keepers had started.
- **Cause.** A program that had run was spared only while a machine was down. And a machine on which it had once not started was never asked for its parts.
- **Fix.** A job that has run tries to start for ten minutes. One that misses a part tries such machines again.
- **Then** the test failed in CI: those machines were tried again only for as long as the checkpoint had taken, which was under a second. Trying for 30 s hid that, and a library that came back later could still send the job to its root.
  The part was judged missing before the attempt's nodes had started, so the wait ran out while the program could start nowhere. An attempt that lacks machines on which it could not start now first starts its nodes. If they fail, nothing has been decided.
  If they start, the wait begins then, and the others are tried again. It begins afresh only once, or machines that can never start the program would keep it going.
- **Then** a model reviewing it brought the library back on only some machines. Once all had failed none was left out any more, so every attempt failed. Each round of tries now begins with no suspects.
- **Test.** tests/cluster/test_blame.py, the three `test_a_library_that_*`, and `test_a_job_goes_on_though_its_checkpoints_holders_can_never_start_it`.
- **Cost.** A job that has run, and can never start again, takes ten minutes to fail. An attempt that only shows that the program starts may run the root's first tasks before it is stopped.
  Holders that lack the library for longer than the others are waited for like machines that are down, and no longer for at least 30 s.
