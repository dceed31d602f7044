# Damage on one machine failed a job through another

- **Found by** a model testing tasks.
- **Showed as** a correct job that failed with its own exception, after one bit of another machine's copy of the standard input had changed.
- **Cause.** Only the machine that reported a failure checked its files. An error travels to the root, and so does a wrong value.
- **Fix.** A failure, or a lack of memory, is acted on only once every machine has checked its program and inputs. If one is lost first, the attempt is repeated.
- **Test.** tests/attempts/test_attempts.py, `test_a_failure_that_another_machines_damaged_input_caused_is_not_final`.
- **Cost.** A job on several machines fails later by one round trip and one more reading of its inputs.
