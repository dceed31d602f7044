# Another of the job's files replaced one with a spare name

- **Found by** a model reading the code.
- **Showed as** `mesh.result` holding only the later of two files.
- **Cause.** Nothing remembered which spare names had been given out.
- **Fix.** They are remembered. A later emitted file gets a spare name of its own, and one that a result's file displaces is written again.
- **Test.** `test_the_result_takes_no_spare_name_of_an_emitted_file`.
- **Cost.** None.
