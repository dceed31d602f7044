# Credentials from before a `rekey` replaced the new ones

- **Found by** a model testing the clients.
- **Showed as** old credentials that worked again, or an `up` that never opened the cluster, in half of all clusters. A backup from before the first `rekey` had been copied over a folder.
- **Cause.** The first set has no file `lineage`, so the later set's stayed, and gave the old keys its generation. The certificates' order then decided.
- **Fix.** The cluster's id is the fingerprint of its first authority. A set with that authority is of generation 0, whatever lies beside it.
- **Test.** tests/security/security_test.cpp, `AFirstSetThatIsCopiedOverALaterOneStaysTheEarlier`. It costs nothing.
