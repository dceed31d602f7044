# A new dispatcher ranked below the last

- **Found by** a model testing the fix of [cut links](cut-link-ran-a-group-twice.md).
- **Showed as** 210 s in which no group started or committed, after the root's machine had retired and its checkpoint had moved slowly.
- **Cause.** The order that moves a checkpoint has the next attempt's number. The old dispatcher called or dismissed machines under that number, with its own high seats, so they refused the new one.
  That used to leave them idle. Since the census waits for every machine, it held up all groups.
- **Fix.** A dispatcher takes a number only from an attempt whose root is on its machine.
- **Test.** `a_new_root_is_obeyed…` in tests/cluster/crews/test_cut_crews.py. It passed 20 runs of 20 under load, but has not been run without the fix.
  It follows the finder's script, which failed before the fix and passes after it, both with a cut link and with a machine that returns.
- **Cost.** None.
