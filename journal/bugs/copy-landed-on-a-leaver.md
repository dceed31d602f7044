# A machine went with the last copy of a checkpoint's part

- **Found by** the coordinator's simulator, in one seed of a million that nobody recorded. Seed 3,516 at 7705ebcd fails with the same words, and is just beyond the 2,000 that CI runs.
- **Causes.** There were three, and each is a copy with no row in the account.
  1. `forget` took any attempt that was laid out to have its checkpoint at hand, even one that had begun from the root because the checkpoint's holders were down. That is seed 3,516. It also counted a copy on a machine that had been told to stop.
  2. Only machines that the record named were asked for a job's parts.
  3. A copy could land on a machine between the account and its stop.
- **Fix.** The checkpoint keeps its row until the attempt has restored it or made another. A leaver that may have a job's parts is asked for them, and so is the target of any copy that is under way.
  A drain has two steps: the machine refuses copies, waits for those that are arriving, and lists what it has. It is freed only if the account is still clear.
- **Options.** A new stage on the board and a field in the report would have done the second step too. The request that releases files already brings back the list, so it asks.
- **Tests.** `UncountedCopyTest` in tests/cluster/account/test_last_words.py has the first two. The simulator checks that no copy lands on a drained machine.
- **Cost.** A drain takes one more tick of the coordinator. While a job runs from its root, `forget` of its checkpoint's machines needs `--force` until the next commit.
