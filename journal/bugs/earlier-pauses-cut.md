# The cut of a pause that was called off passed for a final one

- **Found by** `test_a_hold_saves_a_result_that_came_during_an_earlier_final_cut`, once in CI.
- **Showed as** a finished group and a step that ran again after a hold which reported no loss.
- **Cause.** A job was paused, went on, and was paused again, all during one cut. That cut committed while the tally still had the first pause's mark.
- **Fix.** Soon after a pause was called off, the first cut to be settled in the next is never final.
- **Test.** `FinalCut.TheCutOfAPauseThatWasCalledOffIsNotFinal`.
- **Cost.** Such a pause takes one more cut, up to 0.7 s later.
