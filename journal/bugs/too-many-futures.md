# A value of 170 million futures failed with an internal error

**Found by** a model testing the extremes.

**How it showed.** "a record is cut short", after half a minute.

**Cause.** The size check left out handles. The value's head passed 4 GiB, and its size was cut to 32 bits.

**Fix.** A value with over 100 million futures and buffers is refused when it is made.

**Test.** `Growth.AValueOfTooManyFuturesIsRefused`.

**Cost.** Values of 100 to about 160 million futures used to work, and must now be split.
