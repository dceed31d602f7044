# A client's first call gave up on a paused keeper after 4 s

- **Found by** a model checking clients' records against the promises.
- **Showed as** `submit --timeout 60` failing during a pause of 10 s.
- **Cause.** Silence was waited through only after some answer.
- **Fix.** Only a refusal ends a first call at once.
- **Test.** `AddressTest` in tests/clients/test_inherited.py.
- **Cost.** An address where nothing answers takes the whole timeout to be reported.
