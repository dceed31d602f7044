# Some of the system's libraries that compute a task's bytes were not compared

**Found by** a model reading the manual for exceptions to the guarantees.

**How it showed.** It was not seen in a job. The modules for character sets, zlib, PCRE, libidn2 and libunistring were left out of the census by name.

**Cause.** They were taken for plumbing. But two builds of zlib compress to other bytes, and the others have tables that change with Unicode.

**Fix.** They are compared like any library, though not by the processor's instructions.

**Test.** `system_modules_test`, in tests/unit/libraries.

**Cost.** Machines with other builds of one that a job uses are refused, or fail it by name. That holds even if only a module for accounts has brought it in.

## What is no bug

- **Other names.** A deterministic task gives `dlopen` the same name everywhere, and the loader finds only a file of that name. If the builds agree, so do the names of what they need in turn, and if not, the job fails.
  So names differ only where a task chooses one from its machine's files, as it might choose a number. A library that chooses by the processor is caught by the comparison of instructions.
  Nor could a check exist: a correct job that opens one plug-in here and another there leaves the same census.
- **Modules for host names and accounts** give facts about a site, which two equal builds need not share. **Those for ciphers** compute what a standard fixes.
