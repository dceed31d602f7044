# Deleting a job erased its set-aside result, whose holders were off

- **Found by** a model testing the operator's tools.
- **Showed as** exit 0 from `delete --all` after a restore and a restart. The holders erased the result when they returned, although `forget` had just refused for its sake.
- **Cause.** A deleted life takes every result of that life. `Coordinator::list_lives` spared a job only for results that this coordinator had been shown.
- **Fix.** It also asks the catalog's inventory. So does the deletion of what else is set aside of a job that the catalog lacks. The refusal names the result as `ID@HASH`, and `delete` takes that name while the holders are away.
- **Tests.** `AwayTest` in tests/cluster/account/test_deletions.py.
- **Cost.** Each `troth delete` takes the inventory once more.
- **Left.** The inventory has only what some machine has listed. A result whose holders have been down since the restore, or went down while its job was taking it up, goes with the job that made it, if that is deleted.
  That is no loss: the command has named that job, and the result is of the same life. Nor can it be known, since every disk that is up is as if the job had never been done. The refusal is a courtesy where there is evidence.
