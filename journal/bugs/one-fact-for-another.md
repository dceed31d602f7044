# A task that started again was given one fact for another

**Found by** a model testing checkpoints and the store.

**How it showed.** A helper kept `cores()` in a static variable. After a kill the job was done with 0 for 499999500000. A coroutine that kept `machines()` so failed with "behaved differently".

**Cause.** The answers of a first run were handed back in order, without their questions. A new process asks again what the old one remembered, and so got the answer to `this_node()`.

**Fix.** Each answer is kept with its question. A second run gets the next answer to that question, or else the last, or else the present one. If any replay of a domain has asked otherwise, one that differs sends the job to its root, since the program may be right.

**Test.** `SecondRun.*`, in tests/sim/second_run_test.cpp.

**Cost.** Four bytes for each saved fact.
