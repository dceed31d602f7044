# `--resume` gave the old answer for files that it had not noted

- **Found by** models testing `--resume` and checking clients' records against the promises.
- **Showed as** exit status 0 after a change to a file that only a script, a tool, a library's constructor or a wholly static program had read.
  So it did for a file that had been missing, was large and kept its size and time, began as ELF files do, had been touched during the run, or was edited within 4 s of a kill.
- **Cause.** Only the node's own imports were watched, and each doubt that followed from that was settled for going on.
- **Fix.** [Every process is watched](../interfaces/files-on-resume.md), so a child no longer excuses a change, and a doubt is refused by name.
- **Test.** tests/launching/test_used_files.py and test_static.py.
- **Cost.** Each process of such a job loads one more library. A resume is refused needlessly if the job first wrote a file that it had read, through the same descriptor, after its last checkpoint and within 2 s of a SIGKILL.
  So it is if a large file is copied anew before `run` has hashed it.
- **What failed.** The library first needed one symbol of libstdc++, for `substr`, which a shell lacks. It crashed a tool that had Clang's ThreadSanitizer.
  A short run ended before its large file was hashed, so `run` now takes up to 2 s for that as it leaves.
  A model testing the runtime crashed a tool whose own preloaded library replaced `read`, so this one now makes its system calls itself.
- **Later**, models found [more that it missed](resume-missed-links-and-listings.md), and [tools that it harmed](watcher-harmed-tools.md).
