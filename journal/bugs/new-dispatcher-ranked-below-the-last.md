# A new dispatcher ranked below the last

- **Found by** a model testing the fix of [cut links](cut-link-ran-a-group-twice.md).
- **Showed as** 210 s in which no group started or committed, after the root's machine had retired and its checkpoint had moved slowly.
- **Cause.** The order that moves a checkpoint has the next attempt's number. The old dispatcher called or dismissed machines under that number, with its own high seats, so they refused the new one.
  That used to leave them idle. Since the census waits for every machine, it held up all groups.
- **Fix.** A dispatcher takes a number only from an attempt whose root is on its machine.
- **Test.** None yet. It was checked by hand, with links of 13 Mbit/s.
- **Cost.** None.
