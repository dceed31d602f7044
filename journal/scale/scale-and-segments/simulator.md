# Additions to [simulator.md](../../testing/simulator.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## The sizes of the SPIN models

| Model, under `src/runtime` | What it covers | States | Faults |
|---|---|---|---|
| `promise/models/attach.pml` | One window and two readers: attach, late read, both kinds of set, eviction, a handle that returns, release and free. | 308,041 | 7 |
| `promise/models/cell.pml` | One proxy, an atomic at a time: two readers, a local setter, and filling, evicting, declining and freeing it. | 3,897,798 | 5 |
| `promise/models/nested.pml` | A future inside a value that two cells share, with two readers. | 250,525 | 5 |
| `promise/models/relay.pml` | One relay window, two promises that collide in it, and three readers. | 1,562,121 | 9 |
| `task/models/steal.pml` | Offer, claim and take-back of two tasks, and the two waves that find the job's end. | 5,364,045 | 8 |
| `job/models/epoch.pml` | One checkpoint of two domains, with remote sets, a remote read and an offer. | 6,176,909 | 8 |
| `job/models/cut.pml` | One checkpoint of three domains, with a remote spawn, a remote set, a steal, a forward, an await and a free. | 504,847 | 8 |

They assume sequential consistency. Relays beneath relays, pulls, leases and restores are left to the simulator.
