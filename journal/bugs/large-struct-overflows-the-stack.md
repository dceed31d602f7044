# A large struct overflowed the stack in Troth's decoder

**Found by** a model testing the core.

**How it showed.** A struct with a `std::array` of 32 MiB crashed the task that took it by `const&`.

**Cause.** Decoding and passing a value leave several copies of it on the stack.

**Fix.** The program's largest value type is noted as its code is loaded, and each stack gets room for 16 copies more.

**Test.** `large_struct`, in tests/programs/whole.

**Cost.** Address space, and the pages that the copies touch.

A limit on `sizeof` was rejected, since programs with a few MiB work today.
