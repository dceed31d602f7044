# Python gave programs other values than it was given

Found by a model testing the clients. A `str` enum arrived as `Mode.FAST`, `numpy.True_` as a file's name, `float32(0.1)` as another number, and `None` in `env` as a word. A list of masked rows was solved with the values under its masks.

**Cause.** `str` was called on anything, and only the outer object was asked for a mask.

**Fix.** Text and numbers go as what they equal, and anything else is a `TypeError`. One function looks for masks.

**Test.** `python_leaving`. **Cost.** None.
