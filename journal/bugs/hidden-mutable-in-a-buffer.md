# Readers shared a private mutable member of a buffer's elements

**Found by** a model testing the core.

**How it showed.** Four readers that should each find 0 found 0, 1, 2 and 3.

**Cause.** A class that is declared `as_bytes` was taken to have no `mutable` member, though its members cannot be listed.

**Fix.** The compiler is asked. It puts a constant of that class in read-only memory only if no member is mutable, and the first buffer of the class looks at where that lies. Any doubt makes a copy.

**Test.** `hidden_mutable`, in tests/programs/whole.

**Cost.** In a program that has such a class, a struct with a buffer of any `as_bytes` class is decoded for each reader, and a loop over one has fixed tasks.
At first that held in every program, and a model testing it timed a loop at 70 times as long.

Asking in a constant expression failed: GCC 12 lets a mutable member be copied there, and Clang needs a literal type.
