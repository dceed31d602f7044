# 3,000 input files were refused as over 256 KiB

- **Found by** a model testing the clients.
- **Showed as** a refusal of 55 KiB of arguments.
- **Cause.** The limit was measured on the JSON, which has each name twice, with a hash and a size. It had to be, since the submission was part of one record.
- **Fix.** The limit counts what the user gave, and is checked before anything is sent. A longer submission lies in pieces beside its record. An argument such as `<(command)`, which the job could never open, is refused by name.
- **Test.** tests/limits/test_limits.py.
- **Cost.** New keys `submission/LIFE/N` in the catalog, for such jobs only.
