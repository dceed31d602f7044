# A resumed job forgot its messages and emitted files

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** an emitted file that took other bytes or was replaced by the result's, with exit status 0, and confirmed messages that had to be sent again.
- **Cause.** The new cluster's mailbox began empty. Files were only written to `--out`, and messages were not kept at all.
- **Fix.** See [letters that outlive a cluster](../storage/lasting-letters.md). A damaged envelope no longer stops every resume: the job starts from its root, and emits that file again.
- **Test.** `ResumeTest` in tests/clients/test_kept_letters.py.
- **Cost.** A resume reads every letter three times, and copies it to two machines. Each new letter passes through the coordinator.
