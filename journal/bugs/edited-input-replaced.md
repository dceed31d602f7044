# An emitted file replaced an input that had been edited

- **Found by** a model checking clients' records against the promises.
- **Showed as** the loss of the edit, with exit status 0.
- **Cause.** Inputs were known by the inodes that they had when the first file was written, and editors make new ones.
- **Fix.** Inodes and names only find candidates, whose paths are looked at each time.
- **Test.** tests/clients/test_inherited.py.
- **Cost.** None.
