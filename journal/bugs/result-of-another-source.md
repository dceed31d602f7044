# A job was done with what it had read from another past of its source

- **Found by** a model testing the operator's tools. The model that mended it found the same in groups.
- **Showed as** `done`, with the sum of a file that job `a` no longer had. The catalog had gone back to before both jobs ran, and `a` then got another message.
- **Cause.** A result that is found, and a group's checkpoint, were compared with their job's [messages](result-of-another-message.md), but not with the results that it reads.
- **Fix.** Heads and parts of checkpoints carry a digest of those results. A found result waits until its sources have ended. If they differ, the job fails and the result is set aside. Such a group starts again.
- **Also.** Cancelling a job that had found its result made stopped folders call that result deleted. It stays set aside.
- **Tests.** Those with `source` in their names in tests/cluster/fences/test_pasts.py.
- **Cost.** About 45 bytes in each such head and index. An earlier release's result has no digest, so a job with sources does not take it up. Nor does one whose source has made a result in segments again, since those name their attempt.
- **Left.** A group's checkpoint that an earlier release saved has no digest either, and is trusted, so that held jobs keep their work across the upgrade.
