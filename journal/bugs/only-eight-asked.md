# Only eight machines were ever asked to keep a copy

- **Found by** a model testing what is confirmed as saved.
- **Showed as** jobs waited for ever with "the disk is full", while two of twelve machines had room.
- **Cause.** Each try asked the same eight.
- **Fix.** A try that fails goes on to the next eight. `submit` also no longer counts the time that the second copy is on its way.
- **Test.** tests/limits/test_room.py.
- **Cost.** None.
