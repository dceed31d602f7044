# `troth delete` could not make room on a full disk

- **Found by** the project's own documents.
- **Showed as** a deletion that waited for ever while other files filled the holders' disks, with one, two or three machines.
- **Cause.** A job's files go only after its record, and writing that took room.
- **Fix.** A holder of files keeps a reserve as large as its records and 32 KiB, gives it up for a write that finds no room, and takes it again at once. etcd's log was reserved already, and its database now has 4 MiB past its end.
- **Test.** tests/catalog/test_full_disks.py.
- **Weighed.** Writing over the last file but one would leave no moment in which another program can take the room. It would also keep deleted records on the disk, and change backups that are made of hard links.
- **Cost.** That room, and a few system calls for each write to the files.
- **What failed.** With 256 KiB, an empty catalog took more room than tests allow it.
- **Left.** [Another program could take the reserve](reserve-lost-to-another-writer.md), and [a restart waited for room](restart-on-full-disks.md). A file system that copies on write may not honour the reserve.
