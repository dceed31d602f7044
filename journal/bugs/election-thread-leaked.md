# ThreadSanitizer reported a leaked thread in an election

- **Found by** a model running the tests under ThreadSanitizer, once.
- **Cause,** by reading. An election asked its witnesses on threads that it joined later, and a keeper that stops exits without waiting for its election.
- **Fix.** Those threads, and the one that follows a parent, are detached.
- **Test.** None. The report was not reproduced.
