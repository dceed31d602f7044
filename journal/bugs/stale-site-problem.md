# `status` said for good that a sound site's etcd had lost writes

- **Found by** a model checking histories of requests.
- **Showed as** the advice to run `forget --force`, and a failing `doctor`, while jobs ran well.
- **Cause.** A call that was slow to judge the empty etcd noted its objection after another had found the data back, and nothing looked again.
- **Fix.** An objection is not reported while calls succeed.
- **Test.** tests/keepers/test_site.py, `test_no_loss_is_reported_once_the_data_is_back`.
- **Cost.** None.
