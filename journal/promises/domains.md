# The machine, not the node, is the unit of sharing

## Problem

A machine may run one node of 32 workers or 32 nodes of one, and both must come within a few percent of the
bound. A hop between two processes costs 0.27 µs if they spin on shared memory and 37 µs if one must be woken.
The first design gave every node its own cells, proxies, queues and agent, with one-sided operations between
them, plus a rule that the nodes of a machine share one copy of each value.

## Options

| Option | For | Against |
|---|---|---|
| A proxy for each node, and one-sided operations between nodes | Nodes are alike, near or far | Two protocols anyway, since the copy is shared by the machine. A wake between nodes needs the other node's agent or an idle worker. 64 nodes on each of 1,000 machines could need 64² connections a pair. |
| One heap for each machine, holding cells, tasks and queues | One code path for threads and processes. A steal or a wake needs nothing from the other process. One connection a pair of machines. | A node that dies while it holds a lock stops its neighbours. One agent carries all of a machine's traffic. |

Only the second was built; the first was rejected by reasoning. Its main cost is no cost here: any failure
already ends the attempt, so neighbours are killed too.

The nodes that share a heap are a *domain*. With `--transport tcp` each node is a domain of its own, which is how
one host tests 1,500 of them.

## Fork, not a fixed address

Shared pointers need the heap at one address in every node. Mapping a file at an agreed address collides with
sanitizers' reserved ranges and leaves a name to clean up. Instead the keeper starts one process a domain, which
maps anonymous shared memory and forks. Function pointers and constants then agree too, the memory goes when the
last node does, and an old attempt cannot write into a new one's memory, because they share none. That removes
the trap of a paused node waking into a reused buffer.

## Limits that follow

- A started coroutine stays on its node, since its frame may point into that process's private heap.
- Shared mappings get no huge pages on a default kernel unless they [ask range by range](../tasks/task-path.md), which needs Linux 6.1.
- One thread at a time drives a domain's sockets. That is enough for 8-core machines. A 64-core machine on
  100 Gbit/s would want several.
