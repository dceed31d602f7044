# Keeping bursts out of an urgent value's way

**Questions for real machines.** A flight there is slowed about 1 ms by each 100 kB ahead of it to the same peer.

1. Is that the connection's limit or the pair's? If it is the connection's, a lane that bulk keeps off is enough. If it is the pair's, bulk must be held back on our side.
   Eight machines of four cores answer that with bare sockets.
2. Does the design that follows from it shorten flights in the transport itself, and the H-LU? Eight machines of eight cores.
