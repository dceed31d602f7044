# A library that main had closed was not compared

**Found by** a model testing the core.

**How it showed.** Three machines gave 1.25, 1.25 and 1.5 from a table that `main` had filled.

**Cause.** A node's identity had only the libraries that were open when the job began.

**Fix.** Each `dlclose` before then notes what is loaded. A closed library counts by its bytes alone, since it may have had a temporary name.

**Test.** tests/cluster/guests/test_early_plugin.py.

**Cost.** A machine on which `main` only probes a library that others lack is refused, as it would be if that stayed open.
