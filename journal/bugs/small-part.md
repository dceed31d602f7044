# A small buffer kept the whole value that it came in

**Found by** a model testing the promise protocol. Keeping 64 bytes of each sample of 4 MiB ran out of memory.

**Cause.** All parts of a received value were slices of one block.

**Fix.** A pulled part of 256 KiB or more lands in its own block. Once a value has arrived, any part under a quarter of its block is copied out, and the rest too if over an eighth of the block would be dead.

Copying when a buffer is passed on would have missed those that coroutines keep.

**Test.** `Charge.ASmallBufferDoesNotKeepTheValueThatItCameIn`.

**Cost.** One copy of such parts. A value of one part, or of up to three like ones, is still read where it lands, so a part may keep up to four times its size.
