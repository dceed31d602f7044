# A resumed job put together runs that contradicted each other

A model checking a record of requests found five ways. Each has a test in tests/clients/test_one_past.py.

| Showed as | Cause | Fix |
|---|---|---|
| Files from an old library and a new one, after a kill before the first checkpoint | Only a checkpoint said what code had run | The emitters' identity is left beside the envelopes, and opened libraries are among the [notes on files](../interfaces/files-on-resume.md) |
| On another kind of processor, every resume failed with "has other bytes already" | It started from its root, but kept the emitted files | `run` starts it again with only its messages, and says so |
| One run's checkpoint with another's message, after a lock had lingered | Letters were taken from every run, and the checkpoint from any | The latest run stands, and an earlier one counts only if its letters and identity agree |
| An emitted file was missing, with status 0 | Only a damaged envelope was noticed, and not one that had gone | A list of their names is kept beside them. A lost message sends the job to its root too, since other bytes may now be sent. |
| A quick `send` gave a message a second value, and ended the run | It came before the inherited one | New messages wait until those are in |

- **Cost.** One more sync for each batch of letters. A run with letters and no checkpoint now stays until the job ends.
- **Weighed.** To refuse other processors would keep each file's one value, but an unattended job cannot choose its nodes. Files that it does not emit again stay in `--out`.
