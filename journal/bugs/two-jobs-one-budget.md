# After a reboot two jobs shared a machine, with a whole budget each

- **Found by** a model checking histories of requests.
- **Showed as** 372 MiB in use under `--memory 256M`, to the jobs' end, while other machines were idle.
- **Cause.** A job of one machine could resume only where its checkpoint's copy was, so it did that even if another job ran there.
- **Fix.** It takes a free machine, or waits for one, and that fetches the checkpoint from the spare.
- **Test.** tests/placement/test_placement.py, `test_a_job_moves_to_a_free_machine_and_not_beside_another`.
- **Cost.** One more copy of the checkpoint, and a wait if every machine is busy. After three attempts in a row that fetched it and made no other, the spare still takes over, busy or not.

## A holder that was not the spare was never asked

- **Found by** a model reviewing that fix.
- **Showed as** a job of one machine that started from its root, while its spare was retiring and busy, or its first machine was back and the spare's copy damaged.
- **Fix.** While a part is missing, a holder that was left out becomes the spare.
- **Test.** `test_a_spare_that_is_retiring_and_busy_gives_the_checkpoint`.
