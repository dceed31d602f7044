# An upgraded job's variables outlasted `delete` and `down`

- **Found by** the model that took variables out of the catalog.
- **Showed as** the secret in etcd's files until the next `up`.
- **Cause.** The deletion asks for a new era, and returned before that began.
- **Fix.** Each keeper answers the command's last request once every holder sits in the new era. It does not wait if a holder is down, nor for over 15 s.
- **Test.** tests/releases/test_deletions.py.
- **Cost.** One restart of etcd inside each such command.
- **Also.** That test then failed once, since its job emits its secret, and only the next release took that file. A stopping keeper now drops every file of the last 128 jobs that it has heard to be deleted.
