# A job was done with the answer to another message

- **Found by** a model following up suspected bugs.
- **Showed as** "answer to monday" for a job whose confirmed message was "tuesday", after its catalog had been restored.
- **Cause.** A job whose program is gone takes up any result of its life.
- **Fix.** A head lists the job's messages and emitted files by name and hash. The coordinator reads a result that it has found, and takes no mail meanwhile. If they disagree the job fails, and the result is set aside.
- **Test.** tests/cluster/fences/test_pasts.py.
- **Cost.** About 40 bytes and a name in the head for each letter. A result of 180993d5 has no list, so it is taken up only by a job with no mail.
