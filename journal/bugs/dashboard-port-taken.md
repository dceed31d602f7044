# A stopped dashboard's port could be taken, and its token used

Both fixes below were replaced by [TLS](../security/dashboard-tls.md).

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** Another account listened on the port, was sent the token by Prometheus, and could later see jobs' arguments with it.
- **Cause:** Prometheus sends the token in its first bytes, in plain HTTP, and whoever held it was served.
- **Fix:** No listener can keep the token from being sent, so it is made worthless. The dashboard asks the kernel who owns the caller's socket, and serves a lasting token only to accounts that could read its file.
  Groups come from the system's lists and from the account's processes, since a service manager or a container adds its own. A token without a file dies with its process.
- **Test:** `test_a_lasting_token_serves_only_accounts_that_can_read_its_file` in tests/dashboard/test_access.py. It replaces a test that the token is not sent, which only its own client decided.
- **Cost:** A colleague, or a Prometheus, that has only a copy of the token needs the file's group. The kernel must have `sock_diag` for TCP.
- **Weighed:** A new token at each start would overwrite one that a site manages, and break two dashboards that share a file.

## An open page showed the impostor's figures

- **Found by:** a model reviewing the fix above.
- **Cause:** The page sent the token to whoever had the port, and believed the answer.
- **Fix:** Each page gets a key with its scripts, which the dashboard derives from the credentials and a random id. With it the page proves that it has the token, and checks a signature over each answer and its own nonce.
- **Test:** `test_a_listener_on_a_stopped_dashboards_port_is_not_sent_the_token_and_is_not_believed` in tests/dashboard/test_page.py.
- **Weighed:** The token cannot be the key, since Prometheus hands it to the impostor. A key that dies with the process would stop every page at each restart.
- **Cost:** A page must be reloaded if its dashboard restarts with other credentials. Through plain HTTP at a name other than localhost, browsers do not sign, and the page works as before.
- **Left:** Prometheus checks nothing in plain HTTP, and a page that is loaded from the impostor is the impostor's own script. No code of Troth runs in either, so only TLS can help, which [a keeper](scraper-could-run-programs.md) has. The dashboard [now has it too](../security/dashboard-tls.md).
- **Reworked:** A model reviewing this saw a proxy's unsigned 502 reported as another server. An unsigned 5xx now counts as no answer. See `test_a_proxys_error_is_not_taken_for_another_server`.

## An accepted warning gave away a lasting token

- **Found by:** a model reading what the documents admit.
- **Cause:** With `--keep` the browser had the scraper's token. Once its user accepts another certificate, that server's script runs as the page's own, and nothing can tell them apart.
- **Fix:** The link always has a token that dies with the process, and so is dead by the time that the port is free. With `--keep` the link is in a private file.
- **Test:** `test_a_browsers_token_dies_with_the_dashboard_although_a_scrapers_lasts` in tests/cluster/dashboard/test_access.py.
- **Cost:** After a restart the page needs the new link. The lasting token still opens it, for those who had been using that.
