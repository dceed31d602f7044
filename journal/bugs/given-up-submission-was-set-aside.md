# A submission that was given up was listed as set aside

- **Found by** a model's record of clients' requests under faults. A job was deleted and submitted again as a machine returned on an old disk. Its seed did not show it a second time, so the cause was read, and then shown by a test.
- **Showed as** an `unfinished` job under "set aside" although the catalog had never gone back, and as that name in the errors of later commands for the id. No answer was wrong, and nothing was lost.
- **Cause.** A machine notes a submission's files as unaccepted, so that they go if it is given up. If it already had one for an earlier job of that id, it noted the new life as accepted, so as never to lose the earlier job's.
  An old disk still has the files of deleted jobs. The same note gave a set-aside job's files to the wrong life.
- **Fix.** The note has both lives. The file is the new one's while a coordinator has that, and otherwise the earlier one's again.
- **Weighed.** Leaving the note alone until the job is accepted: a keeper that stops drops a deleted job's inputs, and would take the new job's if it had missed the acceptance.
- **Tests.** tests/cluster/lives/test_unaccepted.py.
- **Cost.** None. An earlier release reads such a note as the new life's, as it would have written it.
