# What a site of 2,000 machines asks of Slurm, its file server and the kernel

**Problem.** Reading the launcher against the manuals of Slurm, NFS and Linux found three things that no run on 500 machines had met.
No real site of that size was used for any of this, nor NFS.

## A long list of nodes

libstdc++'s `std::regex` recurses for each character that a repeat takes, and a `NodeList` of 44,000 bytes overflowed a stack of 8 MiB.
`scontrol`'s answer was a list of words already, so a search for a prefix replaces the pattern. Every other use was then read:

| Use | Text | Verdict |
|---|---|---|
| etcd's endpoints | An argument, up to 128 KiB | It crashed too. The host's repeat is now bounded. |
| etcd's version | Whatever the program prints | Two prefixes now |
| Runs of blanks in a table's header | 10,000 bytes, so about 2 MB of stack (calculated) | A loop now |
| Libraries in a machine's identity | Each repeat ends with a file's name, which the kernel bounds | Kept |
| Host files, column names, `.npy` headers, `--machines` | Cut or refused at 32 to 1,000 bytes | Kept |
| Ids, names, lines' numbers, `/dev/fd/N`, a minus in a name | Every repeat is bounded | Kept |

Boost.Regex does not recurse and would have mended all at once. It was passed over as a heavy header for three plain searches.
The list also went back to `scontrol` as one argument, and Linux takes none of 128 KiB. It now goes in pieces.

## The meeting folder

Each waiting task listed the folder 20 times a second for the whole job, and 39 times while it awaited a note (traced: 590 in 15 s).

| Option | Verdict |
|---|---|
| Hear of the end from the task's own keeper | No load at all. But a keeper outside the job's crew knows nothing of it, and the folder must still be watched, since it may be removed. Reasoned. |
| Tasks wake each other down a tree | New ports, and a dead task cuts off its subtree. Reasoned. |
| One long pause, in step with the number of tasks | Each of the three notes of a start would cost up to 5 s. |
| A pause of an eighth of the wait so far, up to 2.5 ms for each task of the step | Chosen |

Task k never pauses for over k × 50 ms, so those that stand in for the first stay alert. By arithmetic, 2,000 tasks then look 500 times a
second, and 200 tasks 460 times. The price is up to 5 s at the end of a job of 40 s or more on 2,000 nodes, and nothing on 20 or fewer.
The first seconds of a start still cost each task a few dozen looks. A waiting task also asks the coordinator for its status, but task k only every k seconds,
which makes 8 requests a second in all.

## How many peers a machine has

From reading the code, for 2,000 machines of one domain each:

| Who | With whom | Peers |
|---|---|---|
| A keeper | Its parent and its children in the tree | 33, and 65 at most. Most have only the parent. |
| | The catalog's holders, if it is the coordinator's child | 5 |
| | The program's way down, the audit's tree, partners for checkpoints | About 20, some of them the same |
| A node | Victims and thieves, at distances of 2^k | 22 |
| | Probes of round trips | 10, of which 6 are among those |
| | The tree of waves | 9 |
| The first machine | Everyone, with a signed note each as they join | **1,999 within seconds** |
| The coordinator, under Slurm | Each waiting task's request for the status | About 270 in any 30 s, and all in time |
| A node | The homes of what its tasks read and set, and where it spreads or splits tasks | **Any number** |

So upkeep needs about 100 neighbours at the busiest machine, which Linux's 1,024 hold with ease. The bold rows do not fit. A stolen task's result lives where it was
spawned, so a loop of 2,000 long tasks in one place has 2,000 machines answer to one. The run of `troth-bench hot` in transport-large-clusters.md
also had a domain at its cap of about 512 connections. Routing values through neighbours would bound that, at a hop or more for every remote wait. One setting on the host costs
nothing, so `troth doctor` asks for it. It is a warning, since a site that routes between racks needs no more than a rack's worth.

Descriptors are bounded by the transport, which closes the longest idle connection. `doctor` already asked for enough to avoid that, but under Slurm it
counted one machine, and now counts the allocation's. Ports are no limit: no dial binds one first.
