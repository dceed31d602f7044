# A copy of a cluster with retired machines did not work

- **Found by** a model testing the operator's tools.
- **Showed as** "does not accept these credentials", or calls that reached the original.
- **Cause.** A retired folder is not converted, but clients took the cluster's id and addresses from it.
- **Fix.** They pass over such folders, unless there is no other.
- **Test.** `AddressTest` in tests/clients/test_inherited.py.
- **Cost.** None.
