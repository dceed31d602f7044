# An earlier `forget` let a minority found a catalog

**Found by** a model testing histories, whose random load met it.

**How it showed.** Two machines of three were retired, emptied and joined again. The third was then cut off, with no command given, and went on alone. When the network healed, a done job was gone.

**Cause.** The operator's word was kept for a minute by name and era, and replacing members of etcd changes neither.

**Fix.** It is given only to a catalog that is stalled. It lapses as soon as any seat changes, or one of those machines is heard to serve from its seat.

**Test.** `tests/catalog/test_moving.py`, `test_the_operators_word_does_not_outlast_the_trouble`. It costs nothing.
