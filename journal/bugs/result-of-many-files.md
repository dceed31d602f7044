# A result of many files failed its job, and the nodes were blamed

- **Found by** a model testing limits.
- **Showed as** twenty attempts, for 200,000 files with long names.
- **Cause.** A node lists them on one line, and at 64 MiB the keeper closed the socket in silence.
- **Fix.** A long line is parsed off the loop. Past 1 GiB the job fails at once, and the error names that limit.
- **Test.** tests/cluster/fences/test_long_lists.py.
- **Cost.** None for short lines.
