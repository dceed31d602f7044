# A deleted job's damaged result stays on the disk

Such a file is now set aside until it is deleted again, as tests/cluster/lives/test_set_aside.py shows.

- **Found by** a model running random faults against a checker of histories.
- **Showed as** a damaged file in `kept/` long after its job was deleted.
- **Cause.** A release believes the life in a result's header. If that has decayed, the file looks like the result of a job that the catalog has lost, which is spared.
- **Weighed.** The checksum would tell, but every release would then read every spared result.
