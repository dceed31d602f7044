# A quota, or a lack of inodes, failed a job that a full disk only delays

- **Found by:** a model reviewing the code; one checking histories reproduced it on btrfs.
- **How it showed:** "nodes died in 20 attempts ... Disk quota exceeded".
- **Cause:** The keeper judged a full disk by statvfs's free bytes.
- **Fix:** A node whose write of the result fails with ENOSPC, EDQUOT, EIO or EROFS says so, and the machine counts as unfit for
  now.
  New files and attempts also leave the catalog 64 inodes.
- **Test:** tests/attempts/test_full_disk.py.
- **Cost:** Nothing.
