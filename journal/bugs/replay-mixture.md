# One member with padding turned off a replay's check for a whole value

**Found by** a model testing recovery. A coroutine that read the clock gave a `done` job with two runs' numbers, if they travelled beside an `as_bytes` type or in a buffer of padded structs.

**Cause.** The check left out the whole body, or all the buffers, if any part might have padding.

**Fix.** Everything is compared, less what is known to be padding. No byte of a value is changed.

| Where | How |
|---|---|
| An `as_bytes` type in a body, or a buffer's elements | They are hashed member by member, by a function that the writer names. Clang's `__builtin_dump_struct` lists private members and bit-fields too. |
| A union, or a class that GCC compiled | All its bytes are compared. |
| If only these hashes differ | The job starts again from its root, since the program may never read those bytes. |

**The first fix was wrong.** It zeroed padding as it wrote a value, and took for padding each byte that a constant expression could not read. A model reviewing it found that GCC
then lost bit-fields. It also made correct coroutines fail their replay, in four ways:

| What the coroutine passed on | What happened |
|---|---|
| An `as_bytes` class with a member that it never set | The job failed. |
| One with a bit-field or no `constexpr` constructor, or in a value over 1 KiB | Back to the root |
| A buffer of structs that have a C array, and an `optional` or over 1 KiB | Back to the root |
| Any padded buffer, after a spawn of another had been refused | Back to the root, since the recorder still had the first one's note |

Clang 16 has no `__builtin_clear_padding`, and its `__builtin_dump_struct` stops early in a class with hundreds of members, whose bytes are then all compared.

**What cannot be fixed.** A coroutine that copies padded structs into a `buffer<char>` also goes back to its root, if the padding differs. To the runtime it is the same as one that copies the clock there:
both pass on other bytes of type `char`, which any reader may use. Going on would give the second a mixture of two runs, and starting again costs the first only time.

**Tests.** `Checkpoint.AReplayComparesWhatLiesBesidePadding` and the five before it, and `test_every_byte_of_a_type_that_is_declared_as_bytes_arrives` in tests/linking/test_compilers.py.

**Cost.** A coroutine hashes the padded buffers and `as_bytes` values that it passes on, at roughly a member each few nanoseconds. One that passes on stray bytes in a union or an unused member loses its checkpoint at a fault.
