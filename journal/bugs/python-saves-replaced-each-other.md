# `Emitted.save` and `Result.save` replaced each other's file

- **Found by** a model reading the clients.
- **Showed as** only the later of two files of one name, with no error.
- **Cause.** Each call knew only its own files.
- **Fix.** The package remembers what it has saved for each job. The emitted file gets a spare name and the call raises, as with `troth result`.
- **Test.** tests/python/test_exactness.py.
- **Cost.** An entry in memory for each saved file.
