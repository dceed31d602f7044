# A site's etcd had to have its roles off

- **Found by** the project's own documents.
- **Showed as** a job's arguments that any other client of that etcd could read or change.
- **Cause.** etcd's JSON gateway does not take a user from a certificate, and Troth could not log in.
- **Fix.** `--etcd-user` and `--etcd-password-file`. Settings hold only the path, and the file is read for each token, so it can be changed in place.
  Each endpoint has its own token, which any failure renews, once a second at most. `status` and `doctor` say what a refused login lacks.
- **Wrong guess.** That a call with no token is refused for its empty user. The gateway adds the server's own certificate, so it is refused for want of a role, and the advice must cover both.
- **Test.** tests/cluster/keepers/test_site_roles.py, on etcd 3.4.23.
- **Cost.** None without the options. With them etcd checks a password, for about 80 ms of one core, when a keeper first calls an endpoint or has not called it for five minutes.
