# The library that `--resume` preloads harmed tools that 0.3.0 ran

**Found by** models testing the runtime and the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A tool with GCC's static ThreadSanitizer crashed | It replaces `dl_iterate_phdr`, and exports no name of its own | The library does nothing in a program that defines that function |
| One with AddressSanitizer and its own `__asan_default_options` did not start | Those hid the library's option to skip the check of the libraries' order | The library's path passes that check. Its file's name must not, or a static AddressSanitizer takes it for a second copy. |
| One with a preloaded `pread` or `strlen` crashed | They were called before their library had started | The library has its own |
| One under `ulimit -f` was killed, and one with no descriptor left barred a resume | Each process wrote its own notes | One that cannot leaves them in shared memory, and a domain writes them before its next checkpoint |
| One that changed user printed the loader's error | The library is in a private folder | It takes itself out of `LD_PRELOAD` once it cannot be read |

**Test.** tests/launching/test_watched_tools.py.

**Cost.** 1 MiB more for each host of a run. Over 2,048 such notes between two checkpoints, or a path over 456 bytes in one, still bar a resume by name.
