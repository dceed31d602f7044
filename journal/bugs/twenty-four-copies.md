# On 18 to 64 domains a home sent 24 copies of a hot value

**Found by** the models that built the overlay, who chose it and admitted it in the manual. The aim is 16.

**Cause.** There a home served its first 16 readers itself, to spare relays that do not read the value, and then also its 8 children in the tree.

**Fix.** It serves 8, as in larger clusters.

**Test.** `HotValue.AHomeSendsAtMostSixteenCopiesInAClusterOfAnySize`.

**Cost.** Values with 9 to 16 readers now go partly by relays. In one simulated run of the `small` H-LU on 32 `virtual` machines of 2 workers, relayed copies rose from 166 to 3,335 and network bytes by 0.6%.
The simulated time was within 0.4%. It was not measured on real machines.

**Left.** Under `--transport tcp` each node is a domain, so a machine may still get a copy for each.
