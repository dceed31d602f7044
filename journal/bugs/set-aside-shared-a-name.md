# What was set aside had the name of a job

- **Found by** a model testing the operator's tools.
- **Showed as** two losses after a restore. Deleting a name that was listed as `unlisted` deleted the catalog's done job. And `ID@LIFE` of a cancelled job showed its earlier result as done, and deleted that.
- **Cause.** Both were named `ID@LIFE`, and each command had its own rule for which was meant.
- **Fix.** Nothing that is set aside has the name of a listed job. Such a result is `ID@HASH`. Unlisted letters are `ID@LIFE-0`, which `result` reads and `delete` refuses.
- **Test.** The first two of `NameTest` in tests/cluster/account/test_pasts.py.
- **Cost.** The earlier result of a cancelled or failed job has a new name.
