# Another account could put its own folder in the place of a cluster's

- **Found by** the project's own documents.
- **Cause.** Only the folder itself was checked, and not its group. A keeper opens its files by their paths, so whoever can rename a folder on the way can have it run any program.
- **Fix.** Refused now are a folder above that every account can write to, one that another account has made in a place like /tmp, and a cluster's folder that a group with other accounts can write to. The sticky bit excuses the first and the last, and a private folder further up excuses all.
- **Test.** tests/cluster/operator/test_open_folders.py.
- **Cost.** A few calls of `stat` whenever a private folder is made.
- **Left.** A project's folder above that its owner or its group can write to, and the top of a mount that is open to all. Refusing those would bar most shared file systems and containers' volumes, whose users cannot change them.
  A keeper that opened everything through a descriptor would be safe there, but it hands paths to etcd and to its nodes. That was not built.
