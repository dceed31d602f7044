# A script that saved a path of `result_copies` got only the head

- **Found by** a model following up suspected bugs.
- **Showed as** 2,765 bytes of a result of 96 MiB, with no step failing.
- **Cause.** The key kept its form when its file stopped being the whole result.
- **Fix.** For a result in segments, `path` is the folder and `head` the file. Reading or copying `path` as a file fails.
- **Test.** The first test of tests/cluster/large_data/test_segments.py.
- **Cost.** A script that wants the head must use the new key.
- **Left.** A recursive copy of that folder succeeds, and may lack segments. `troth result` then names one that is missing.
