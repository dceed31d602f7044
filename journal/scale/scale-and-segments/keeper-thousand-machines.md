# Additions to [keeper-thousand-machines.md](../keeper-thousand-machines.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Calls on a busy core

On machines of one core the network's own work preempts the keeper, and most where a job is busiest: on its first machines, which have the root and the top of every tree. Those were also the
founder and the catalog's holders. Beyond 64 machines they now come last, with the relays. When a relay falls silent, the coordinator calls its 32 children at once, over paths that may each take seconds to open,
and nothing speaks against them. They now get three times the allowance, and a machine that is itself silent gets twice. That adds 2.3 s to a silent loss among 1,000, where a wrong eviction costs a whole restore.
Both changes were reasoned, not measured on real machines.

Losing the coordinator had a worse case, also by reading. Among 1,000 an election takes about 6 s from the first suspicion, a relay could then sleep for 8 more, and its children left it after 10. All 968 would turn to the catalog,
while the new coordinator called each of them. Relays now sleep for 1.5 s at most, children stay for 17 s, and a suspect's deadline does not pass before it has been called.
With those changes, 1,000 stand-ins on 12 cores lost the coordinator and 99 others at once, while a fifth of all SYNs were dropped. Two healthy machines were evicted, and joined 5 s later. The likely cause, from the code, is that they
tried the old coordinator, witnesses and a greeting in turn, 7 s each, with the new coordinator's hint unread. They now look for it between those steps, and an answer earns more time. The same run then evicted nobody: the lost were given up after 25 s, and were back 5 s after they woke.
