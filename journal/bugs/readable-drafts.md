# Drafts in TMPDIR could be opened by other accounts

- **Found by:** a model testing the operator's tools.
- **How it showed:** Read in the code: results and standard input passed through files that were made 0644 and only then private.
- **Cause:** `Draft` opened with 0666.
- **Fix:** A draft is 0600 from the start. Only files for the user get the usual mode, when they are published.
- **Test:** tests/attempts/blob_store_test.cpp, `ADraftIsPrivateFromTheStart`.
- **Cost:** Nothing.
