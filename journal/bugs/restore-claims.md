# A restore's claims overfilled a popular home

**Found by** a model testing the core.

**How it showed.** 28 machines each held the futures of 130,000 values of one. In a restore that one went from 115 to over 200 MiB, fell silent, and the checkpoint was lost.

**Cause.** Each holder posted one message for every handle at once, and the home queued them all, and its answers, outside the budget.

**Fix.** Claims go in batches, one at a time to each peer, sized so that those of all peers take a 256th of a budget. The receipt for a batch
does not wait for the answers that a relay lacks: the trees of different homes cross, so relays could otherwise wait for each other.
Claimed proxies are now held until the restore ends, so a program's own thread may drop a future meanwhile.

**Test.** `Checkpoint.AHomeIsClaimedFromInBatchesThatWaitForAReceipt` in the simulator.

**Cost.** A round trip for each batch of up to 1,024 claims.
