# `forget` gave up a result that a restored catalog had never heard of

- **Found by** the model that wrote the inventory, by reading.
- **Showed as** exit 0 without `--force`, for the two holders of a done result. The catalog had gone back to before the job, and both had been down since.
- **Cause.** The account knew of such a file only once a holder had shown it.
- **Fix.** `forget` sends the receipts in its `--dir`. A job that they name, and that is neither listed nor deleted, and whose result or emitted files have not been seen, gets a row whose holders are the machines that have not been heard.
- **Test.** tests/cluster/account/test_receipts.py.
- **Cost.** While a folder has the receipt of a job that is lost for good, `forget` through it needs `--force` for a machine that this coordinator has never heard.
- **Wrong guess.** At first any file in the inventory made the job known. A model testing this fix left one message on a third machine.

## Other evidence

- **Found by** a model checking the proof below, whose test had left a letter on a third machine, and by one testing the operator's tools.
- **Showed as** exit 0 although a letter of the job was in sight, and although the head of its result named a segment that no machine had shown.
- **Fix.** Any file that is set aside counts as a receipt for its job. If a result names a segment, message or emitted file that is not seen, the inventory lists that file on every machine that has not been heard. So a stalled catalog knows it too.
- **Test.** The same file. It does not cover a stalled catalog.
- **Cost.** Such a machine needs `--force` until what is set aside has been deleted. A machine that reports a result also lists its messages.

## With no trace

Then nothing can tell. Nor can a receipt, if the catalog has the job as unfinished, since it says only that the job was accepted. Nor can `--restored`, which is given in both histories below.
Take a backup of a stopped cluster. In one history it starts again without two machines. In the other it first does a job, whose result goes to those two, and the rest are restored.
Every disk that can be asked has the same bytes in both. So `forget` refuses in both or in neither, and refusing means `--force` for any machine that dies while its cluster is stopped.
That option would then also override the refusals that rest on evidence.
