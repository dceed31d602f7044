# An old release deleted later results after its backup was copied over the folders

- **Found by** a model following up suspected bugs, as what [an earlier fix](rollback-deleted-segments.md) had left.
- **Showed as** no copy of a done result, within 8 s of `troth up` by e7665cb.
- **Cause.** The copy puts back every file by which that release would know a later one's folder, and leaves the later results. Releases up to e7665cb delete whatever their catalog does not list.
- **Fix.** They delete only on a coordinator's word, elect one only by writing the catalog, and write that only through the name `catalog/records.new`. A keeper now makes a folder of that name, which no backup has and no copy removes.
  A build of e7665cb then logs "Is a directory" and keeps every file, on one machine and on three. The sources of the releases before it write in the same way.
- **Test.** `test_one_whose_backup_is_copied_over_the_folder_cannot_write_its_catalog` in tests/cluster/fences/test_earlier_releases.py. CI has no old build, so the test makes that write itself.
- **Cost.** An empty folder. No earlier release runs after such a copy, though those from 4e8ca06 on would have done no harm.

| Weighed | |
|---|---|
| Keep new files under another name than `kept/` | Two places for every reader of a folder, for good |
| A second link to each file | Every deletion must then find both |
| Make `keeper.lock` a folder | Also stops a keeper with a site's etcd. But the lock's inode tells a folder from its copy, and `cp` would fail for every backup from before the upgrade. |

- **Left.** With a site's etcd that is restored too, such a release writes no `records`, and runs. The only other names that it must write are in its backup. And it runs if the catalog's holders were replaced whole, while other folders were copied over.
