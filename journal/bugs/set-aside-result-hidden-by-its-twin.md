# A set-aside result could not be read once its job made the same bytes

- **Found by** a model writing tests of the known issues.
- **Cause.** Machines report only the files that are not wanted, and the job wanted this one. Once the job was done with it, it was no longer set aside, and its name meant nothing.
- **Fix.** Machines also report their unmarked copies of what an unfinished job wants and has not recorded. `ID@HASH` reads a done job that has that result, though it deletes none.
- **Tests.** tests/cluster/account/test_remade_results.py.
- **Cost.** A few more names in a request, for a job that has outlasted a restart.
