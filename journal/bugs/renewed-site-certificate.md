# A renewed certificate for the site's etcd was never read

- **Found by** a model testing Troth with outside systems.
- **Showed as** no job being accepted once the old one had expired and etcd had restarted.
- **Cause.** A keeper read the files once.
- **Fix.** After a call fails it reads them again, the authority too, and uses them if they have changed.
- **Test.** tests/cluster/operator/test_keys.py.
- **Cost.** Two small reads for each failed call.
