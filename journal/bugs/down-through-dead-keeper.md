# `down --connect` called a cluster stopped when one keeper was

- **Found by** a model checking clients' records against the promises.
- **Showed as** exit status 0, with the other keepers running.
- **Cause.** A refusal at the only known address was taken for the whole cluster's.
- **Fix.** With no other address known, it exits with 1 and says so.
- **Test.** `AddressTest` in tests/clients/test_inherited.py.
- **Cost.** A second such `down` fails too.
