# Python saved files with an earlier umask

- **Found by** a model testing the clients.
- **Showed as** mode 644 after `os.umask(0o077)`.
- **Cause.** An idle `troth session` was used again with the mask that it had inherited.
- **Fix.** A request that submits or writes files gets a new session if the mask has changed.
- **Test.** `test_files_obey_the_umask_as_it_is_when_they_are_saved`.
- **Cost.** One read of `/proc/self/status` for each such request.
