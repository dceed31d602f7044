# A struct that cannot be moved leaked its futures when many tasks read it

**Found by** a model testing the API.

**How it showed.** `leaked_promises` was 1 for each machine.

**Cause.** The copy that tasks share must only borrow its futures. A struct with const members or a destructor is copied when it is moved, and a copy owns them.

**Fix.** A value with such a part is decoded for each reader.

**Test.** `a_struct_that_cannot_be_moved_leaks_nothing_when_many_read_it` in tests/api/conversion_cases.cpp.

Eliding the outermost move would have passed the first report, but not the same struct inside a vector.
