# A cluster could lie below a folder that any account had made

- **Found by** the project's own documents.
- **Showed as** `troth up --dir /tmp/project/cluster` working although another account had made `project`, and so could put its own folder in the cluster's place.
- **Cause.** Only the modes of the folders above were checked.
- **Fix.** Below a sticky folder that all can write to, each folder and link on the way must belong to the user, to root or to that folder's owner.
- **Test.** `test_a_cluster_is_refused_below_another_accounts_folder` in tests/cluster/operator/test_open_folders.py.
- **Cost.** A cluster below a colleague's folder in such a place must move.
- **Left.** Elsewhere only an administrator can give an account a folder, as with a project's leader. Refusing those, or their groups, would refuse most sites' project space, so they stay trusted.
