# Two kinds of retry went on for ever

- **Found by** a model testing the store.
- **Showed as** a thousand attempts that fetched the same bad checkpoint; and no end for a task that always kills its node.
- **Cause.** The count of spoilt moves had lost its increment. And any checkpoint cleared the counts, although one that passes a running task may have nothing new.
- **Fix.** The increment is back. A checkpoint clears counts only if a task has finished since the last, or if the job is at rest, as when it waits for a message.
- **Test.** tests/cluster/fences/test_retries.py.
- **Cost.** A job whose only task loses its node in twenty attempts running now fails, whoever kills it.
