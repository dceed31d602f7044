# A message that found a disk full deleted its job's checkpoint

**Found by** a model reviewing the keeper. Five bytes sent a held job back to its root.

**Cause.** Room was made for any file that is kept as a result is, which letters and set-aside results are too.

**Fix.** Only a result that is about to end its job makes room.

**Tests.** `test_room.py`.

**Cost.** None.
