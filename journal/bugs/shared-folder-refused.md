# A shared folder of 8,000 files was refused

- **Found by** a model testing the clients.
- **Showed as** an error about 256 KiB of arguments and variables.
- **Cause.** Each file's path counted against that limit.
- **Fix.** Those paths have their own, of 2 MiB.
- **Test.** tests/clients/test_inherited.py.
- **Cost.** None.
