# `troth run` refused a caller with over 256 KiB of variables

- **Found by** a model reading what the documents admit.
- **Cause.** The limit was the catalog record's, which [no longer has the values](../interfaces/variables-as-an-input.md).
- **Fix.** They have a limit of their own, 1.5 MiB. With the arguments that stays under the 2 MiB which Linux usually gives a program.
- **Test.** tests/clients/test_large_variables.py.
- **Cost.** None.
