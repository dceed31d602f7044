# Readers shared a mutable member beside an any, or in a buffer

**Found by** a model testing the programming model, and the buffer by another.

**How it showed.** Eight tasks that should each give 45 gave 45, 645, 545 and so on.

**Cause.** A struct that began with an `any` was shared without the test for members that a reader can change. Nothing looked at the elements of a buffer.

**Fix.** Such a struct gets that test. A buffer whose elements have a `mutable` member is copied whenever it is copied, sent or read.

**Test.** `test_no_reader_can_tell_whether_its_copy_is_shared`, in tests/programs/bits.

**Cost.** A copy for each reader, of those types only.

The first fix refused such a buffer. The test of random types then stopped compiling, and so would released programs.
