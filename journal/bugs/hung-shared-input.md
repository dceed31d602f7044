# A hung mount on one machine held up a job with `--shared-input`, and all behind it

- **Found by** a model testing clients.
- **Showed as** "sending the program and inputs" for ever.
- **Cause.** Opening the input blocked, and the coordinator tested only the link.
- **Fix.** While it prepares, a machine times its opening of each shared input. After 10 s, and twice as long in each later attempt up to 320 s, it sits out. That never counts against the job, as a file that cannot be opened does, since a file server may hang for all.
- **Test.** tests/cluster/fences/test_retries.py.
- **Cost.** Two threads stay blocked for each attempt that meets the mount.
