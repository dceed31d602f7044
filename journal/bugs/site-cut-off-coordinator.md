# On a site's etcd, a cut-off coordinator could not be replaced while clients used it

- **Found by** a model checking histories of requests.
- **Showed as** no job was accepted for as long as one machine of four was cut off from the others, but not from the etcd. Troth's own catalog did the same when only the keeper's port was blocked.
- **Cause.** Every write of the coordinator changes the version of its record, and a candidate's claim was conditional on a version from seconds before. And a cut-off machine could seize the lead at once, since a site's etcd with one endpoint was taken for a catalog on one machine.
- **Fix.** A candidate reads the record again and repeats its claim while the same coordinator has it. Only a catalog in one file skips the check for being cut off.
- **Test.** tests/keepers/test_cut_off.py, `SiteCutOffTest`.
- **Cost.** With one endpoint, a keeper whose peers are all silent waits before it stands, as it did with several.
