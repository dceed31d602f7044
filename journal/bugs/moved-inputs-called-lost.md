# Inputs were called lost after ten machines were asked

- **Found by** a model testing the operator's tools.
- **Showed as** held jobs that failed with "every copy of that file is gone" once a site's etcd was restored. Their sound copies, which a drain had moved, were then deleted.
- **Cause.** A try asks the recorded holders and eight others.
- **Fix.** A file is lost only once every machine that is up has denied it. While no copy is found, a machine that leaves waits for a try that has asked it.
- **Test.** `test_inputs_are_found_wherever_they_have_moved` in tests/cluster/account/test_pasts.py.
- **Cost.** One call to each machine for a file that is lost.
