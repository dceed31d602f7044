# `down` deleted the inputs of a job that had a deleted job's id

- **Found by** a model testing the operator's tools.
- **Showed as** a job that failed for want of its program after a plain `down`. An earlier job of its id had been deleted while its large input was being copied.
- **Cause.** That copying went on, and then noted its deleted job as the owner of the files that the two jobs share. A stopping keeper deletes by that note alone.
- **Fix.** A copying whose job is deleted notes no owner, and takes back the files that no later request has kept. A stopping keeper also spares whatever a release has left after it knew of the deletion, since that is wanted.
- **Test.** tests/cluster/account/test_late_copies.py.
- **Cost.** None.
