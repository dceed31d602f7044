# A retiring coordinator stopped every job while one could not save

- **Found by** a model testing the operator's tools.
- **Showed as** a job that waited for over 70 s beside idle machines, though `retire` is to pause one for 30 s at most.
- **Cause.** Every job is asked for a final cut, and none starts until the coordinator has resigned. That waited without limit for the last cut.
- **Fix.** After 30 s, the attempts that still run are stragglers. They are still asked to stop at their next checkpoint, and the others go on. When the last straggler has stopped, all are asked again.
- **Left.** Two jobs that each save less often than every 30 s may keep the coordinator until one ends.
- **Test.** tests/cluster/giving_way/test_stragglers.py.
- **Cost.** The other jobs make a second final cut.
