# Lists of jobs gave no result of over 1,024 bytes

- **Found by** a model testing the clients.
- **Showed as** `result: null` for a done job in `jobs --json` and `status --json`.
- **Cause.** The catalog holds only short texts, and only `wait` fetched the rest.
- **Fix.** Both ask a holder for the text alone. The record keeps the text's own checksum, so the holder need not read the result's files. For a program that states none, it checks the whole result.
- **Tried.** At first a list fetched whole results, up to 1 MiB each and 64 MiB in all, and larger ones stayed null.
- **Test.** tests/limits/test_limits.py, the three with `list` in their names.
- **Cost.** Those two commands fetch every long text, and reports gain `result_text_blob`.
