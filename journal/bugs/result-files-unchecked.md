# A result was checksummed only after it had been on the disk

- **Found by:** a model reviewing the code; another reproduced it.
- **How it showed:** One byte changed in `work/*/result/file-0` gave a done job with that byte wrong.
- **Cause:** The node named its files, and the keeper hashed whatever it read back.
- **Fix:** The node hashes the bytes as it writes them, and states each length and hash (runtime/node/result_files.cpp). The
  keeper checks both as it packs, and the short text that goes in the catalog too. A mismatch ends the attempt.
- **Test:** tests/attempts/test_attempts.py, `test_a_result_that_changes_on_the_disk_is_made_again`.
- **Cost:** Two more passes of XXH3 over a result. Programs built with earlier releases state no hash, and stay unchecked until
  they are rebuilt.
