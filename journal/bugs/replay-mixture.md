# One member with padding turned off a replay's check for a whole value

**Found by** a model testing recovery. A coroutine that read the clock gave a `done` job with two runs' numbers, if they travelled beside an `as_bytes` type or in a buffer of padded structs.

**Cause.** The check left out the whole body, or all the buffers, if any part might have padding.

**Fix.** Everything is compared, less what is known to be padding.

| Where | How |
|---|---|
| An `as_bytes` type in a body | Its padding is zeroed as it is written. The compiler says where that is: a constant expression cannot read such a byte. |
| A buffer's elements | They are hashed member by member, by a function that the writer names. |
| A class that the compiler cannot look into: no `constexpr` constructor, a union or a bit-field | All its bytes are compared. If only such bytes differ, the job starts again from its root, as for buffers. |

Clang 16 has no `__builtin_clear_padding`, which would have served for all.

**What cannot be fixed.** A coroutine that copies padded structs into a `buffer<char>` also goes back to its root, if the padding differs. To the runtime it is the same as one that copies the clock there:
both pass on other bytes of type `char`, which any reader may use. Going on would give the second a mixture of two runs, and starting again costs the first only time.

**Tests.** `Checkpoint.AReplayComparesWhatLiesBesidePadding` and `AReplayIgnoresThePaddingOfAClassThatIsKnownAsBytes`.

**Cost.** A coroutine now hashes the padded buffers that it passes on, at roughly a member each few nanoseconds. One that passes on stray padding in a class of the last kind loses its checkpoint at a fault.
