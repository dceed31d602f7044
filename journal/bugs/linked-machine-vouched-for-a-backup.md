# `delete` in a backup with a linked machine deleted the original's jobs

- **Found by** a model testing the operator's tools.
- **Showed as** just that, when `machines/m2` was a link to another disk.
- **Cause.** One keeper's folder that was in use vouched for the whole of `--dir`, and `cp -a` copies a link as a link.
- **Fix.** `up` notes in a linked folder which cluster's folder started it. Commands from any other are refused until `up --restored`. A linked folder with no note is not asked if there are others.
- **Test.** `LinkTest` in tests/cluster/operator/test_others_folders.py.
- **Weighed.** Only passing over links leaves nothing to ask when all are links, or `machines` itself is one.
- **Cost.** One synced file for each linked folder, once.
- **Left.** A copy whose machines are all links, and were never started by this version's `up`.
