# A dead chain of values was freed at 13 ms a link

**Found by** a model testing cuts and reclamation.

**How it showed.** After a list of 20,000 links was dropped, groups had not begun 45 s later, since the job was not quiet. Dead chains also filled the budget.

**Cause.** Each link's proxy lingered for 10 ms and kept the next, and between machines each release waited 20 ms for a packet.

**Fix.** A release carries the depth of the cascade that caused it. From depth 2, or after one stay, a proxy that is not hot does not linger. From depth 6 a release does not wait. That whole job takes 2 s, and a chain of 10,000 over three machines 1.3 s. Hot proxies keep their stays, which bound the operations at a home, so a long list that many machines read twice was not sped up.

**Test.** `Growth.ADeadListGoesAtOnce` and `ADeadChainOnThreeMachinesTakesOneTripForEachLink`.

**Cost.** A chain across machines takes a packet for each link.
