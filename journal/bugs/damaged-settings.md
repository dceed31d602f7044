# `keeper.json` had no checksum, and a failed `up` could spoil it

**Found by** models reading the code while they tested durability and the operator's tools.

**How it showed.** One changed bit in `name` made the machine another one, in `cluster` locked it out, and elsewhere stopped the keeper. A read error made the folder look new.
`up --etcd-endpoints` on a cluster with its own catalog failed, but saved the option, which cannot be unset. For a cluster of 0.2.0 it opened an empty catalog instead.

**Fix.** `keeper.spare` holds the same settings with a checksum. It replaces a file that does not parse or has lost a field, and always decides the machine's name and cluster. A checksum inside `keeper.json`
was rejected because operators edit that file, and an edit cannot be told from damage; a changed digit in another setting is therefore obeyed. A site's etcd is refused, before anything is saved, for a folder that has a catalog.

**Tests.** `tests/keepers/test_folders.py`: `test_damaged_settings_are_mended`, `test_a_cluster_with_its_own_catalog_refuses_a_sites_etcd_and_still_starts`.

**Cost.** One more small file, and two more syncs when the settings change.
