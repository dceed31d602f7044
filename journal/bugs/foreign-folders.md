# Folders that another account owns were trusted

**Found by** a model testing the operator's tools.

**How it showed.** Root ran `up` in a folder where another account had put its own `credentials/`, and that account then ran a job as root.
Another account made the keeper's folder under a shared `--checkpoint-dir` first, and read a job's values from it.

**Cause.** `Credentials::load` checked the mode and not the owner, and `make_private_folder` accepted any folder that existed.

**Fix.** One check, `security::require_own`, for credentials, settings files and every folder that `make_private_folder` gives out. The path and a link in its place must belong to
this user or to root, and must not be open to everybody's renames. A new folder is made with mode 700 in one call, and checked afterwards, so that losing a race is refused too.

**Not checked:** the folders above one that the user names, and a group's right to write. Project folders on shared file systems are nearly always a colleague's and group-writable, and
`umask 002` makes every `mkdir` so. Changing the mode of an existing folder was rejected as well, since that folder may be `/dev/shm`.

**Test.** `tests/keepers/test_folders.py`: `OtherAccountTest`, and `test_a_folder_that_everybody_can_write_to_is_refused`.

**Cost.** Root can no longer use another user's cluster folder or credentials without becoming that user or taking a copy. An account that squats a name can still stop a keeper from starting, by name.
