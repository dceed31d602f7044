# `standard_input()` lacked what another reader had taken

- **Found by** a model reproducing suspected bugs.
- **Showed as** a sum of 23 for 123, in a direct run.
- **Cause.** Only children of `main` were looked for, and a copy of a terminal's descriptor was left alone, since it may be for printing.
- **Fix.** Once any child has ended, `/proc` is searched for a younger process that can read the input, which makes `standard_input()` an error. A terminal's copy is opened again for writing only. Where that cannot be done, `standard_input()` is an error.
- **Test.** `OtherReadersTest` in tests/clients/test_real_input.py.
- **Cost.** One pass over `/proc`, in a direct run that has an input and has had a child.
- **What failed.** Two ways were weighed and not built. A subreaper would see orphans, but a `main` that waits for all its children would hang. An inherited marker is closed by `ssh -f`.
