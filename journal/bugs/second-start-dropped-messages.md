# `troth run` dropped messages when it started again for its standard input

- **Found by** a model testing the clients.
- **Showed as** a run that waited for ever for a message that `send` had confirmed.
- **Cause.** The second start is a new job, whose mailbox was empty.
- **Fix.** It is submitted with the first job's messages, and `send` follows the first's id to it. It also keeps the first's parcel, so that files which the first emitted do not become inputs.
- **Test.** `RunTest` in tests/clients/test_kept_letters.py.
- **Cost.** The messages are copied once more. Between the two jobs `send` is refused.
- **What failed.** `send` first followed by the id alone, and reached an unrelated job. The second job now records the first's life. Keepers were also not started again while the messages were moved.
