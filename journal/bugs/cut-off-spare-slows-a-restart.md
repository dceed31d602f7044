# A cut-off spare copy slows a restart

Still open.

- **Found by** a model mending [cut links](cut-link-ran-a-group-twice.md).
- **Showed as** a restart of about 82 s, while the job said "bringing its checkpoint to its machines". The root's machine had died while the next root was cut off from the machine with the trunk's spare copy.
  It was seen both before and after the fix of cut links.
- **Cause.** Not traced.
- **Fix.** None.
- **Test.** None.
