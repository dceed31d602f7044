# A coroutine on another machine kept tables and droppable work alive

**Found by** a model testing the programming model.

**How it showed.** 200 tables of 5 MB, used one after another, ran out of 128 MiB. A trial that nobody read was never dropped.

**Cause.** A small future that leaves with a coroutine is subscribed to, on the guess that it will be read. Only the value ends a subscription, and that of a table comes only once no handle is left.

**Fix.** A domain that has had a table or droppable work makes no such guess.

**Test.** `Memo.ATableThatWentToACoroutineElsewhereGoesToo`, and `AFutureThatACoroutineElsewhereNeverAwaitsIsNotRead` in tests/sim/dropping_test.cpp.

**Cost.** In those jobs, one trip more for the first await of such a future.
