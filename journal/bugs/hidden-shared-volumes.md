# Both copies went to containers on one volume

- **Found by** the model that wrote the test for shared disks.
- **Showed as** both copies on one file system, beside a machine with its own disk.
- **Cause.** Neither keeper could see the other's file, and that was the only test.
- **Fix.** Keepers also compare their kernel and device, or their file server's name. A pair that looks alike counts as one disk, unless a keeper has `--one-disk`.
- **Test.** The two tests that end in `count_as_one`, in tests/cluster/keepers/test_shared_disk.py.
- **Cost.** Two more calls for a new pair. Disks that only look alike need the option: clones of a running virtual machine have one boot id and device number, and tunnels to different servers one address.
- **Wrong guess.** Such a pair was first only a last resort, since looks prove nothing. But then a job was done on one disk whenever the other machines were away.
- **Left.** Keepers that all run under one kernel are one machine, for which G5 promises no second disk.
