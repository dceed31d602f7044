# Ctrl-C on an `up` that added hosts erased results

- **Found by:** a model testing the operator's tools.
- **How it showed:** Five of twelve done jobs lost both copies.
- **Cause:** A host undid its start, folder and all, unless it heard that every host had come up. But its keeper is a member from
  when it listens.
- **Fix:** For a cluster that has run before, the hosts are recorded first and nothing is undone. A new cluster's addresses are
  written only after its hosts are told to stay, and an undo never removes a folder with kept files.
- **Test:** tests/launching/test_ssh.py, `test_an_interrupted_up_keeps_what_its_new_hosts_hold`.
- **Cost:** Nothing.
