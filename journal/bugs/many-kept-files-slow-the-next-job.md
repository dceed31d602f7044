# An ended job's emitted files slow the next job

Still open.

- **Found by** a model that ran an earlier tester's case of a returning machine again. It never reached the return, since its second job of 100,000 emitted files outlasted 600 s.
- **Shows as** 79 s for 15,000 files beside an ended job of 100,000, where 0.3.0 took 25 s. The first job took as long in both. That is one run of each, on three cores of a busy host.
- **Cause.** Each release names every file that a machine must keep, and releases come about once a second while a job emits. In a profile they took over half of the coordinator's busy time, and copying the pages of files took another third.
  A holder that drops any file also reads its job's whole note of owners, and looks for each of those files. Only that note is new. How much of the difference it makes was not measured.
- **Tried.** One more tick between releases for each 10,000 names, and no copy of the pages. The second job then took 310 s against the first's 80, and the coordinator was replaced twice, perhaps for the host's load. That was undone.
  A fix would send only what has changed since the last release.
- **Test.** `a_job_costs_no_more_for_the_files_of_an_ended_one` in tests/open.
- **Not run again.** The return itself, with 200,000 copies. Its first cause was an answer that outgrew one frame, and an answer may now have several.
