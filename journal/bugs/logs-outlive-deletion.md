# Logs outlived their job

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** `delete A B` with B still running deleted A and left its logs for good. So did a machine that was down.
- **Cause.** Only the command dropped logs, after its last deletion.
- **Fix.** The command checks all of its jobs before it deletes any. The coordinator tells every machine what is deleted, again after each restart.
- **Test.** tests/lives/test_lives.py: `test_a_delete_that_is_refused_deletes_nothing` and `test_a_machine_that_was_away_drops_the_logs_and_the_result_when_it_returns`.
- **Cost.** After a deletion each machine reads one small file for each job that it has logs of.

A model checking histories later found folders that a power loss had left with an empty note, which were spared for ever. One that holds only empty files now goes; `test_logs_that_a_power_loss_emptied_go_with_their_job` shows it.
