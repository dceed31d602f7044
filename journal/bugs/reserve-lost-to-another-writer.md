# `troth delete` hung on a full disk, although there was a reserve

- **Found by** CI, in which `test_a_job_can_be_deleted_to_make_room_on_a_full_disk` failed once. A model testing the operator's tools found the third cause.
- **Showed as** a deletion that did not end in 10 s. That test then passed 200 times of 200 with the same build, eight at once on four cores, so which cause CI met is not known.
  Beside a program that takes every block as soon as it is free, the deletion failed at the first try.
- **Causes.**
  1. The reserve was deleted to make room for a write, and taken again afterwards. Whoever wrote between those steps kept the room. Any write of the catalog opened that gap, not only a deletion's.
  2. The command also waits, for up to 10 s, until some machine has noted the deletion in its folder. That note had no reserve.
  3. A full disk makes queued jobs fail attempt after attempt, and each attempt adds to their records. That used up the 32 KiB for growth, and the deletion waited behind the write that did not fit.
- **Fix.** No block is given back. Each of those files has two slots beside it. On a full disk a write goes over one slot, which then changes names with the file, and the old contents are blanked.
  With room, a write makes a new file as before, so a backup that is reading the old one gets all of it. A file with a second name is never written over.
  While there is a job the slots have 1 MiB for growth. Records that outgrow that are compressed, and attempts that failed alike take almost nothing then.
  If etcd's database outgrows its own reserve, its members stop, and the catalog [goes back to files](restart-on-full-disks.md).
- **Tests.** `FillingDisks` in tests/catalog/test_full_disks.py, and tests/catalog/test_reserves.py. One of the latter holds every file open, so that no freed block ever comes back: it loses every race.
- **Cost.** About 4 MiB on each holder of files while there is a job, and 128 KiB on every machine. A dozen system calls for each write. Earlier releases cannot read a file that was last written on a full disk.
- **What failed.** At first the replaced file was dropped if it was smaller than the other slot. A test that needs a disk to stay full saw that block come free.
- **Weighed.** Letting a deletion overtake the writes before it would need no room for growth, but every confirmation relies on their order.
- **Left.** Over 1 MiB of arguments that do not compress, accepted in the instant before the disk fills, still hold up the writes behind them. A file system that copies on write honours no reserve, so there the slots are given up as before.
