# Searching the program for its instructions kept all of it in memory

**Found by** CI, where `test_live_data_may_nearly_fill_the_budget` failed now and then.

**How it showed.** A node had about 5 MB more resident than before, most of it code that never runs.

**Cause.** [Comparing machines](../placement/comparing-machines.md) reads every byte of the program's code and constants, and read them where they are loaded.

**Fix.** It reads a second mapping of the file, which it then drops. A library whose name no longer leads to the loaded file is read where it is loaded.

**Test.** `test_comparing_machines_leaves_unused_code_out_of_memory` in tests/process/test_process.py.

The first idea was `MADV_DONTNEED` on the loaded pages. That would also drop a debugger's breakpoints and any relocated text.

**Cost.** One more mapping of the program as a domain starts.
