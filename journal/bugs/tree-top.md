# Sending one future published every value below it

**Found by** a model testing the promise protocol. Reading only the top of a tree tripled the tree's memory at its home.

**Cause.** Publishing a value shares the promises in it, which publishes those, to the end.

**Fix.** That stops after 4,096 values. The windows at the edge are dormant, and a handle says whether its window is known not to be. A reader of such a handle adds a notice to its attach, and the home publishes the next stretch.

**Test.** `Charge.OneHandleDoesNotPublishAWholeTree`.

**Cost.** A dormant window's first read waits for code above the home's agent, as a relay's first attach does. A relay that has no handle of its own always adds the notice.
