# A stopped dashboard's port could be taken, and its token used

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** Another account listened on the port, was sent the token by Prometheus, and could later see jobs' arguments with it.
- **Cause:** Prometheus sends the token in its first bytes, in plain HTTP, and whoever held it was served.
- **Fix:** No listener can keep the token from being sent, so it is made worthless. The dashboard asks the kernel who owns the caller's socket, and serves a lasting token only to accounts that could read its file.
  Groups come from the system's lists and from the account's processes, since a service manager or a container adds its own. A token without a file dies with its process.
- **Test:** `test_a_lasting_token_serves_only_accounts_that_can_read_its_file` in tests/dashboard/test_access.py. It replaces a test that the token is not sent, which only its own client decided.
- **Cost:** A colleague, or a Prometheus, that has only a copy of the token needs the file's group. The kernel must have `sock_diag` for TCP.
- **Weighed:** A new token at each start would overwrite one that a site manages, and break two dashboards that share a file.
- **Left:** Whoever holds the port can serve false figures. [A keeper](scraper-could-run-programs.md) proves who it is.
