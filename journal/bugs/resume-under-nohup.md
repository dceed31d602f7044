# `nohup troth run --resume` failed at once

- **Found by** a model testing the clients.
- **Showed as** "cannot read the standard input: Bad file descriptor".
- **Cause.** `nohup` leaves a descriptor that is open only for writing.
- **Fix.** The command takes that for an empty input, as the runtime did.
- **Test.** `test_the_input_that_nohup_leaves_is_empty`.
- **Cost.** None.
