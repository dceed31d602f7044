# A job that failed for differing libraries named no promise

- **Found by:** the model that listed the promises.
- **How it showed:** A job must finish, or name the promise that cannot be recovered. This error named only the library and the machines.
- **Fix:** It begins as the other failures of a whole job do, with the root's promise. So do those for a variable and for the standard input.
- **Test:** `test_copies_must_agree_across_machines` in tests/launching/test_plugins.py.
- **Cost:** None.
