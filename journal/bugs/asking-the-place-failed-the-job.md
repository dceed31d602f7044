# `std::cin.tellg()` in a task failed the job

- **Found by** a model testing the runtime. 0.3.0 ran such a job.
- **Showed as** the error for a late read, if the standard input was a pipe or over 64 KiB. `ftell` gave 4294967296 with no error, as did all such calls for `/dev/null`.
- **Cause.** `tellg` seeks by 0 first. Each seek of a stream moved the [decoy](decoy-gave-a-size.md) to just past its zeros, and any move counts as a read. The number was the decoy's own place.
- **Fix.** A task that asks for the place in a decoy without the input's bytes gets -1 and `ESPIPE`, as from a pipe, and moves nothing. The decoy for `/dev/null` stands at 0.
- **Test.** `test_a_task_may_ask_for_its_place_and_gets_no_wrong_one` in tests/clients/test_open_input.py.
- **Cost.** One more call in each `ftell`. For a large file, a task cannot learn where `main` had got to.
- **What failed.** The first fix missed `fgetpos`, and copies of the descriptor that a task had made. The answer is now checked, and not the question.
- **Left.** A child process, and `ftell` or `fgetpos` in a wholly static program, still get the decoy's place.
