# No job was accepted on a file system without hard links between folders

- **Found by:** a model reviewing the code.
- **How it showed:** Not seen on such a file system. Where link(2) makes a symbolic link, a done job's copies would dangle.
- **Cause:** `keep` linked the cached file and trusted the result.
- **Fix:** If the link is refused, or is not a regular file, it copies.
- **Test:** tests/attempts/blob_store_test.cpp, `AKeptFileIsCopiedWhereItCannotBeLinked`.
- **Cost:** Nothing.
