# `rekey --to` in any copy of a folder changed the original's credentials

- **Found by** a model mending the catalog, as it read the code behind a known issue about copies that kept no times.
- **Showed as** exit 0 in the copy, which then had the new credentials.
- **Cause.** A copy is found at a command's first request through `Client`. With `--to`, `rekey` calls the keepers itself, and made no such request until the change was done.
  Also, `rekey` and `down` were served from a launcher's folder that [cannot be told from its copy](copied-launcher-folder.md).
- **Fix.** `rekey` first has its folder checked against the keepers that it will call. Both commands refuse a folder that cannot be told, and name the `--connect` that overrules that.
- **Tests.** `test_a_copy_cannot_change_the_credentials_of_stated_machines` and the two tests of an earlier launcher's folder in tests/launching/test_ssh_refusals.py.
- **Cost.** Whoever replaces `troth` before stopping such a cluster, against the order of the upgrade, must repeat `down` with `--connect`.
