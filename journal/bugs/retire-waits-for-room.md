# New results had one disk while the last other machine was retiring

- **Found by** a model that tried to break the latest fixes.
- **Showed as** a job lost with one disk, while `retire` waited for room. [The first fix](retire-drops-second-copies.md) covered only a wait for a job.
- **Cause.** Once only files kept it, the retiring machine got no new copies.
- **Fix.** It gets a copy of everything new for as long as it is up, and every retiring machine is a source.
- **Test.** tests/limits/test_room.py, `test_new_results_reach_the_last_other_machine_while_its_retirement_waits_for_room`.
- **Cost.** `result_copies` does not name that third copy.
