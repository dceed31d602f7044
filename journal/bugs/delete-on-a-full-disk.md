# `delete` cannot make room on a full disk

[Since mended](full-disk-barred-deletion.md). Found by a model testing the operator's tools. A deletion is recorded before any file goes, and the record needs room.
Troth's own files leave the catalog 32 MiB, so this takes somebody else's. A reserved file could be given up for the write, but whatever fills the disk may take that room first, and etcd needs 160 MiB. No attempt was made.
