# Additions to [hot-values.md](../../promises/hot-values.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## The aim, and how to check it

The aim for one value is that no domain sends over 16 copies or serves over 128 operations, and that the last reader has it within three times
a plain broadcast's time. Version 0.1.0 met the first on 1,500 nodes, except for 144 operations when readers were spawned by halving. It **missed** the second unless
the readers attached before the set. [The journal](../../main-job/earlier-figures.md#hot-values-and-wakeups-010) has those runs, and [Scaling](../../../docs/cluster/scaling.md) has real machines.

| Command | What it shows |
|---|---|
| `troth run --nodes 1500 --workers 1 --transport tcp --json -- build/bin/troth-bench hot --mode MODE` | The counters and the time, for 256 KiB and 8,000 readers |
| `build/bench/broadcast-bench 1500 262144 3` | A plain broadcast over the same tree |
| `troth-sim hot --attach MODE` | The counters on 1,500 [simulated](../../../docs/internals/testing.md#the-simulator) domains |

`tests/stress/campaign.py` passed 10^10 waits in version 0.1.0. With one-sided promises it has passed 10^8 between processes and 2 × 10^7 over TCP.
