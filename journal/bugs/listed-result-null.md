# Lists of jobs gave no result of over 1,024 bytes

- **Found by** a model testing the clients.
- **Showed as** `result: null` for a done job in `jobs --json` and `status --json`.
- **Cause.** The catalog holds only short texts, and only `wait` fetched the rest.
- **Fix.** Both fetch it from a holder, with its checksum. A text can be checked only with its whole result, which may be terabytes, so a list fetches results of up to 1 MiB and 64 MiB in all. Larger ones are still null there, as the manual now says.
- **Test.** tests/limits/test_limits.py, `test_lists_of_jobs_have_a_long_result`.
- **Cost.** Those two commands read up to 64 MiB more.
