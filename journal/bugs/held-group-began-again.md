# A held group began again after one copy of its checkpoint had decayed

- **Found by** the fault scenario `damage_before_a_move`, in 2 runs of 50. One machine's checkpoints decay unseen, another holder leaves for good, and the first is restarted as the job resumes.
- **Showed as** one group's work being repeated. The results were right.
- **Cause.** The note beside a group's checkpoint had no checksum. If a flipped bit fell in the hash of the group's arguments, the dispatcher believed that note, found no such group, and had the sound copies deleted.
  The note of the last commit under `--resume` had the same gap, and a changed identity there failed the resumed job.
- **Wrong guess.** That a new coordinator does not wait for holders that it has yet to meet. A test of that passed.
- **Fix.** Both notes have the checksum that a part's index has. A damaged one counts as missing.
- **Tests.** tests/cluster/account/test_group_notes.py, tests/clients/test_commit_notes.py, and the scenario, which then passed 60 runs of 60 with groups.
- **Cost.** None.
- **Not explained.** In one of the two runs the decayed machine was down, and the log said that no machine had the part. This cause does not fit that run, and we could not repeat it.
