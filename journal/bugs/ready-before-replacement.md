# `ready` returned while a dead machine still held the catalog

- **Found by** a model reading the code.
- **Cause.** The catalog counted as healing only once its own watch had missed the holder, which can be a second after the coordinator has.
- **Fix.** An etcd is healing while the coordinator does not have every holder as up.
- **Test.** tests/lives/test_departures.py, `test_ready_waits_until_a_dead_holder_is_replaced`.
- **Cost.** `ready` takes its ten further seconds while a holder's disk has a fault.
