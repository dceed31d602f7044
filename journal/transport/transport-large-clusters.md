# One transport among two thousand

A test gives one transport a process with 1,024 descriptors, and has it send 100 kB to each of 1,999 peers, twice. Closing and
redialling already held. Two other things did not.

**Memory.** A peer's log and queue kept the size of their largest burst for as long as the connection stayed open, and the pool of chains
kept its own for ever. They are now freed after a tick with no use, and the test requires under 4 MiB afterwards. A pool of pages shared by
all peers was considered and not built: a stream's last ack is never itself acknowledged, so every peer would keep a page.

**First contact.** On more than 256 of the real machines, a path's first packet can take seconds, and again after half a minute of silence.
That was reported as `unreachable` after 3 s. A longer limit for all would slow the finding of a link that fails in use, so only a peer that has
been silent for 15 s gets it, and only in a large cluster. The 20 s at most is reasoned from "seconds", not measured. The price is that a
link which fails while idle is reported that much later. A dead machine is not, since keepers watch for those.

**A whole job.** `troth-bench hot` ran once on 2,000 domains on one host, each limited to 1,024 descriptors. None reported a peer, and none held
more than 519 descriptors. A second after the end the median had 13 MB resident, 6 of them its own, and domain 0 had 30 MB.
