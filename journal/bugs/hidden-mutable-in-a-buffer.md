# Readers shared a private mutable member of a buffer's elements

**Found by** a model testing the core.

**How it showed.** Four readers that should each find 0 found 0, 1, 2 and 3.

**Cause.** A class that is declared `as_bytes` was taken to have no `mutable` member, though its members cannot be listed.

**Fix.** The compiler is asked. It puts a constant of that class in read-only memory only if no member is mutable, and the first buffer of the class looks at where that lies. Any doubt makes a copy.

**Test.** `hidden_mutable`, in tests/programs/whole.

**Cost.** The answer comes only at run time. So a struct with such a buffer is decoded for each reader, and a loop over one has fixed tasks, until the class is `shareable`. The elements are still not copied.

Asking in a constant expression failed: GCC 12 lets a mutable member be copied there, and Clang needs a literal type.
