# Two clusters could share a checkpoint folder

**Found by** a model reading the code while it tested the operator's tools.

**Cause.** A keeper's folder under `--checkpoint-dir` was named by the credentials and the machine, which two clusters may share. Each then deleted the other's checkpoints. A stopping keeper also deleted the folder if it could not list it.

**Fix.** The name includes a hash of the keeper's own folder. The cluster's id would not do, since a new machine has none yet. A folder with the earlier name is renamed. At a stop it is removed only if the kernel finds it empty.

**Tests.** `tests/keepers/test_folders.py`: `test_two_clusters_with_one_set_of_credentials_share_no_checkpoint_folder`, `test_checkpoints_in_a_folder_of_an_earlier_version_are_resumed_from`.

**A second find.** A model testing the operator's tools moved a cluster's folder, and its job started from the root. A keeper now notes where its folder was, and takes its checkpoints along if no keeper is there any more. `test_checkpoints_follow_a_folder_that_is_moved` shows it.

**Cost.** A keeper that is started with `--copy` has no checkpoints under `--checkpoint-dir`.
