# Another account could put its own folder in the place of a cluster's

- **Found by** the project's own documents.
- **Cause.** Only the folder itself was checked, and not its group. A keeper opens its files by their paths, so whoever can rename a folder on the way can have it run any program.
- **Fix.** A folder above that every account can write to is refused, and Troth makes none such, whatever the umask.
- **Test.** tests/cluster/operator/test_open_folders.py.
- **Cost.** A cluster below such a folder needs `chmod o-w` on it.
- **Left.** A project's folder above that its owner or its group can write to, and the top of a mount that is open to all. Refusing those would bar most shared file systems and containers' volumes, whose users cannot change them.
  A keeper that opened everything through a descriptor would be safe there, but it hands paths to etcd and to its nodes. That was not built.
- **What failed.** The first fix also refused a cluster's folder that its group can write to, and a folder above that another account had made in a place like /tmp.
  A model testing it found ordinary set-ups refused: `umask 002` with a shared group, a colleague's project under a sticky scratch folder, and any user namespace, where root shows as a stranger.
  Those two checks were [taken out](../../experiments/stricter-folders.patch). The first hole was [narrowed later](group-could-replace-credentials.md).
