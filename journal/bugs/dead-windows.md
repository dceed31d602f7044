# The windows of freed promises were charged for ever

**Found by** a model testing the promise protocol. Fifteen equal phases, each from another peer, ran out of memory in the eighth.

**Cause.** A window's page was never given back, and each peer has its own range.

**Fix.** A holder with more spare windows than its share of a 64th of the budget surrenders whole pages of them. The home returns those to the system, and hands them back blank.
The home cannot do it alone, since the holder knows each window's generation.

The windows of a domain's own promises are still kept at their peak, which is at most half the size of the cells at theirs.

**Test.** `Charge.TheWindowsOfFreedPromisesGoBack`.

**Cost.** A sort of the spare windows now and then, and page faults when they are used again.
