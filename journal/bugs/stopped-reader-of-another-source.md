# Stopped folders gave a reader's result from another past of its source

- **Found by** a model testing [the comparison of sources](result-of-another-source.md).
- **Showed as** exit 0 from `result b`, with the sum of a file that job `a` no longer had. The catalog had gone back, `b` was held, and `a` was done anew.
- **Cause.** Stopped folders let an unfinished job's id mean its set-aside result if the messages agree. They did not look at its sources.
- **Fix.** They cannot compare those, so they give such a result only as `ID@HASH`, and the refusal has that name.
- **Test.** `test_a_stopped_cluster_does_not_give_it_once_its_source_has_ended_in_another_way` in tests/cluster/fences/test_pasts.py.
- **Cost.** The same refusal if the sources are unchanged. So there is if the job was done with that result again while one of its holders was away, until that holder has run.
- **Later.** An earlier release's result does not say that it has sources, so it still passed. Now one that [does not say](../storage/stopped-folders.md) needs its hash.
