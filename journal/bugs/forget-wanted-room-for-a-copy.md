# `forget` named last copies that a full machine had

- **Found by** a model testing the catalog on full disks.
- **Showed as** a refusal when `forget` of one of two machines was repeated.
- **Cause.** A lone machine keeps a result twice. It had no room for the second file, so its whole answer was an error, and the sound first one did not count.
- **Fix.** It answers with the copy that it has, and with why it lacks the other. That counts for `forget`, while the result is still said to lack a copy.
- **Test.** `test_one_of_two_machines_is_forgotten_although_the_others_disk_is_full` in tests/catalog/test_full_disks.py.
- **Wrong guess.** A refusal for a running job looked like this bug, but [was true](checkpoints-with-one-copy.md#still-open).
