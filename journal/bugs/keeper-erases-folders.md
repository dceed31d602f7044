# A keeper deleted its user's own `work/` and `checkpoints/`

**Found by** a model testing the operator's tools: `troth keeper --dir` on a folder that was in use.

**Cause.** A keeper clears those folders, and `cache/`, `kept/` and `logs/` in time, and nothing asked whose they were.

**Fix.** A folder with no `keeper.json` is refused, unchanged, if it has any name that a keeper would replace or delete. The settings are now the first thing saved in a new folder, so a start that is killed is not
mistaken for that. Refusing every folder that is not empty was rejected: users keep the credentials and a redirected log there.

**Test.** `tests/keepers/test_folders.py`, `test_a_folder_with_the_users_own_files_is_refused`. It costs nothing.
