# Work that was done while a final cut waited ran again

- **Found by** the authors of final cuts.
- **Showed as** finished tasks that ran twice after a `hold` that reported no loss.
- **Cause.** Workers go on once a cut has waited 1.5 s, since it may be waiting for them. What they then do is after the cut, which still counted as final.
- **Fix.** Such a cut is committed but is not final. Another follows at once, and waits longer. So does one after a cut that passed a task, where a hold used to wait for the usual interval.
- **Test.** `test_what_a_job_does_while_its_final_cut_waits_is_saved_too`.
- **Cost.** One more checkpoint, within the same deadline.
