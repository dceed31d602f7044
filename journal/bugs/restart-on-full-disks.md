# Holders that restarted on full disks waited for 160 MiB

- **Found by** the project's own documents.
- **Showed as** a catalog that did not open, so that `troth delete` could not make room. The same followed when running members had no room for their databases or snapshots, and stopped.
- **Cause.** A stopped member was read by starting an etcd on a copy of its folder, and the next era needed room for the records.
- **Fix.** If that fails on a full disk, the keeper reads the database itself and applies the rest of the log in memory. The records are then saved in the blocks of the log file that the last etcd had set aside.
  If most holders cannot start etcd, the catalog goes back to files on two of them, until there is room.
  Two of five are no quorum. So all five first save the records for an era that cannot open, and the other three note the move before the files open.
- **Tests.** `test_the_catalog_opens_after_a_restart_on_nearly_full_disks` in tests/catalog/test_full_disks.py. tests/catalog/test_reserves.py kills one, two, three and five holders under writers, and checks every answer.
- **Cost.** A second way to read a stopped member, of about 50 lines. It knows only the transactions that Troth sends.
- **What failed.** An earlier look had concluded that this needed 160 MiB reserved on each holder. That overlooked the parsers which the checks for damage already had.
