# Additions to [whose-fault.md](../../recovery/whose-fault.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

**Thin and lossy links.** A check of a few kilobytes passes on a link of 1 Mbit/s, and by chance about one time in ten on a link that loses 40% (calculated). It was repeated every 2 s, so
such a machine was soon back in use. A check now also echoes a megabyte, unless it is the routine one and its small echoes were prompt. A full link is as slow as a thin one, so each side also reads how much its
machine carried meanwhile, and over 1 MB/s excuses the delay. A machine that is out already gets no such excuse. The coordinator also checks a machine that lags 3 s behind most others at a job's start.
Counting the tree link's resent packets would cost no traffic, but a lossy coordinator would make every child look lossy, and it says nothing of a thin link. That was not built.

**Faults that nobody complained of.** A machine was examined only when the coordinator's own call to it failed, or it was late to start. The fault harness then stalled jobs in three other ways,
each for over 150 s: a result lay on a machine that took no new connections, a reader of segments got no large packets, and a link turned thin under a running job.
So the coordinator also examines the sources of a copy that failed, a machine that lacks an input, and both ends of a complaint. Up to 64 machines, it also looks at one of a running job's links each second.
Beyond that, a link that turns thin is still missed until the next attempt starts.

**A slow `main`.** No limit tells a long set-up from a hang, and a direct run has none. So only the other machines set one: a minute longer than the first that started, and twice as long.
