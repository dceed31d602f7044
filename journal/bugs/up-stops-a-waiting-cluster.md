# `up` advised a command that needs the cluster, and stopped the cluster

**Found by** a model reviewing the fixes, with a restored site's etcd and with a retirement that a power loss cut short.

**Cause.** A local `up` stopped its keepers after any failure, also when the catalog only waited for `troth forget`.

**Fix.** A cluster that has run before stays up if all its keepers started, as it already did over ssh.

**Test.** `tests/keepers/test_commands.py`, `StalledUpTest`. It takes a minute, which is how long `up` waits.

**Cost.** Such an `up` fails with its keepers running.
