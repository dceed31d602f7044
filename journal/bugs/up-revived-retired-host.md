# `up` over ssh brought back a retired host

- **Found by:** a model testing the operator's tools.
- **How it showed:** Read in the code: after `retire` through a keeper's folder, `hosts.json` still listed the host.
- **Cause:** A host's start removed its `retired` mark.
- **Fix:** The host reports the mark, and is dropped from the list unless `--hosts` names it again.
- **Test:** tests/launching/test_ssh.py, `test_a_host_that_was_retired_through_another_folder_stays_out`.
- **Cost:** Nothing.
