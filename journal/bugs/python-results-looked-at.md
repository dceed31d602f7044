# A temporary cluster's results went with a program that crashed

**Found by** a model checking the clients' record.

**How it showed.** A script listed a result's files and then died of a `NameError`, and no copy was left. So it went if a `finally` took 3 s.

**Cause.** Looking at a file counted as saving it, though that copy dies with the `Result`. And a dropped cluster waited a fixed 2 s for the exception to show.

**Fix.** Only `save` counts. The wait lasts until the main thread has been free of exceptions for 2 s.

**Tests.** `EndingTest` in `tests/python/test_settling.py`.

**Cost.** A dropped cluster's folder stays 2 s longer if its results were only read.
