# A value of many buffers took quadratic time to send among 18 machines

**Found by** a model testing the extremes.

**How it showed.** Eight million buffers of 128 bytes had not arrived after 154 s.

**Cause.** With relays a value is fetched 256 KiB at a time, and its source walks all the buffers for each fetch.

**Fix.** A fetch takes at least 32 bytes for each buffer of the value, so the walks cost no more than the bytes.

**Test.** `Growth.AValueOfManySmallBuffersIsFetchedInFewPieces`.

**Cost.** A value of over 8,192 buffers passes through relays in larger pieces.
