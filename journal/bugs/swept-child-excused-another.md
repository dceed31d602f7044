# One task's `killpg` excused a later task's killed tool

- **Found by** a model testing the core.
- **Showed as** a wrong result in one attempt, after a tool had SIGKILL from outside.
- **Cause.** `system` and `pclose` do not say which child ended, so any signal that the thread had sent since its last wait counted as the cause, even in an earlier task.
- **Fix.** Only a signal that the same task sent after it had started the tool counts.
- **Test.** The ways `sweep-system` and `sweep-pclose` in tests/cluster/guests/test_killed_children.py.
- **Cost.** None.
