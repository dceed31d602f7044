# A copy of a cluster mixed with its original

**Found by** a model reviewing the calls to absent machines. e7665cb did not have it.

**How it showed.** A stopped cluster was copied to other hosts and started there, and then the original started. In 6 of 11 runs the original's keepers were expelled, or a done job left one side's list.

**Cause.** A coordinator greets the founder's address for as long as no machine of its own is there. In a copy that address is the original's, and the greeting mixed the two catalogs.

**Fix.** It first asks who answers. It does not greet a keeper whose namesake is up here, nor one outside its `--join` whose holders' namesakes are.

**Test.** `OldFounderTest` in tests/keepers/test_founding.py. The fix costs one more request for each call.
A copy without the founder has no test. One was drafted, but its copy lacked a holder and so never opened.

**Left.** A machine that returns stays down if a new host has taken the name of a retired holder that it knew.
