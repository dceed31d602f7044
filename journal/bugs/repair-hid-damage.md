# A repair hid damage from the audit

- **Found by:** a model reviewing the code; another reproduced it. A model testing the core found the salvage.
- **How it showed:** The standard input was damaged and then repaired under a waiting root, which read the old inode. And work
  done with a damaged input was salvaged, with no audit at all. Both jobs were done with a wrong sum.
- **Cause:** The audit hashed a path, passed when it threw, and ran only before checkpoints and results.
- **Fix:** An attempt notes the inode, size and time of each file that it is given, and the audit passes only that very file. A
  sound cached file is never replaced. An audit that cannot read tries for two seconds and then fails. Salvaged parts are audited
  before they are recorded.
- **Test:** tests/attempts/test_attempts.py, `CheckTest`; blob_store_test.cpp, `AnAuditPassesOnlyTheFileThatWasObtained`.
- **Cost:** Touching a cached file under a job costs an attempt. A salvage reads the program once more.
- **Tried:** Holding a descriptor or a link for each file was dropped: a job may have thousands of inputs, and some file systems
  have no links.
