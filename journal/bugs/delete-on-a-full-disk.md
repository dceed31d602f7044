# `delete` cannot make room on a full disk

[Since mended](full-disk-barred-deletion.md). Found by a model testing the operator's tools. A deletion is recorded before any file goes, and the record needs room.
Troth's own files leave the catalog 32 MiB, so this takes somebody else's. A reserved file could be given up for the write, but whatever fills the disk may take that room first, and etcd needs 160 MiB. No attempt was made.
- **Also.** A read of the note of deletions could meet the blanking of the file that a write had replaced. A keeper's readers now take the writer's lock. That was found by reading. Without the lock, tests/cluster/deletions_test.cpp failed 8 times in 20.
