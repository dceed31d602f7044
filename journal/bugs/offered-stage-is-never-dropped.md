# A library's stage was never dropped with its caller

**Found by** a model testing the core.

**How it showed.** A search never ended if its trials called a library that gives `may_group`.

**Cause.** A task that may become a group leaves its scope, and it did not return there when it formed none.

**Fix.** Inside droppable work, `may_group` is ignored.

**Test.** `AStageThatALibraryOffersGoesWithItsCaller`, in tests/sim/dropping_test.cpp.

**Cost.** Such stages get no machines or checkpoints of their own.
