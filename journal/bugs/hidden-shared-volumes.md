# Both copies went to containers on one volume

- **Found by** the model that wrote the test for shared disks.
- **Showed as** both copies on one file system, beside a machine with its own disk.
- **Cause.** Neither keeper could see the other's file, and that was the only test.
- **Fix.** Keepers also compare their kernel and device, or their file server's name. A pair that looks alike is the last resort among the eight that a try asks.
- **Test.** The two tests of last resorts that hide the folders, in tests/cluster/keepers/test_shared_disk.py.
- **Cost.** Two more calls for a new pair.
- **Left.** Such a pair is not refused, since looks prove nothing: clones of a running virtual machine have one boot id and device number, and tunnels to different servers one address.
  Keepers that all run under one kernel are one machine, for which G5 promises no second disk.
