# A late or repeated request hit the next job of that id

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** a `delete` that the kernel resent seconds later, or that was retried after a lost reply, removed a new job with both copies of its result. `cancel` and the dropping of logs did the same, a late `submit` brought a deleted job back, and a `wait` could end with the next job's result.
- **Cause.** Requests named a job by id alone.
- **Fix.** Commands look up the job's [life](../storage/lives-of-an-id.md) once and name it from then on. Deleting a life that is gone succeeds. A submission carries a ticket.
- **Test.** tests/lives/test_lives.py, `RequestTest`, which records a real command's requests and sends them again.
- **Cost.** One more round trip and catalog write for each command.
