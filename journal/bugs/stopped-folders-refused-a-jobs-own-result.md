# Stopped folders refused a job's own result after a restore

- **Found by** a model's script for the operator's tools, and by reading.
- **Showed as** "another's is set aside" for `ID@LIFE` of a job that had been done, and was only waiting again. `ID@LIFE-0` gave nothing. A holder that was away hid a result that was made again.
  A retired machine's folder made a whole cluster's look incomplete.
- **Cause.** The fix that keeps another past's result from passing for the job's took every set-aside result for another past's. But a job with the same messages has the same result.
- **Fix.** Folders hear whether the job is still unfinished, or was done with that very result. `ID@LIFE` gives the result of an unfinished job if the folders have all its letters, and each agrees with the hashes that the result names.
  That is read from the letters, so it holds even if every keeper is killed just after a `send`. `cancel` waits until the folders have heard of it. Retired folders say nothing about which others exist.
- **Test.** tests/cluster/account/test_stopped_pasts.py.
- **Cost.** Such a `result` reads the job's letters once more.
- **A regression.** At first only a name with two contents counted against the result. A model testing this fix restored the earlier message's holders whole, and got the wrong past's answer.
