*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# Results larger than a disk

## The problem

The factors of two million unknowns take 30 GB. A result went through the first machine, which held it twice while it was packed, and then to one more.
An input was copied whole to every machine. With 8 to 32 GiB of disk and 250 MB/s a link, neither could work: 3.4 GB was the most that had.

## Options

These were reasoned, and only the chosen ones built.

| For | Option | Verdict |
|---|---|---|
| Writing | Cut the stream into blobs, and deal them to the machines | Every byte still passes one link, for two minutes. |
| | Keep the last checkpoint as the result | It is on two machines already, but unsynced, mixed with dead records, and readable only by that build. |
| | One blob for each piece | Hundreds of thousands of syncs, and of rows in the catalog. |
| | **One segment for each domain, and a table of extents in the head** | No piece crosses the network but for its second copy. The catalog has a row a domain. |
| Reading | Run the reading task where the bytes lie | The program's hints already say where they are wanted, and a restored task would have to find them again. |
| | Fetch whole segments into the cache | Pieces interleave finely, so each machine could need all of them. |
| | **Ask the machine's keeper for ranges** | It stores nothing. A worker waits for a round trip where the bytes are not local. |
| Custody | The reader keeps copies of its own | A second set of replicators, for files that are already kept. |
| | **The source cannot be deleted while a job reads it** | One check. |

Each extent is at most 1 MiB, and has a checksum that its writer took from memory and that the reading node checks. So holders serve ranges without
reading the whole segment. A bad range goes to the other copy, and makes the first holder check its file, which then mends it.

Small results stay whole: on a thousand machines a segment for each would cost two thousand syncs. One wave asks the homes for the sizes first.

## Results

Stand-ins of one worker, with their folders in memory, on a busy host, and one run each. `stripes` is in `tests/cluster`, and checks every byte that it reads.

| Job | Machines | Written, s | Read by a later job, s |
|---|---|---|---|
| `stripes write 2400`: 5.0 GB, of which each folder held 1.7 GB | 6 | 7.3 | 7.1 |
| `troth-bem --seafloor 65536 --save-factors`: 0.27 GB, and the same digest from both jobs | 4 | 2.6, with factoring | 0.8 |

On 16 real machines of 8 cores, `stripes write 14300` took 57.7 s for 30 GB with both copies synced, and reading it took 14.7 s. A second copy goes over one connection, which is the likely limit.

## A mistake

Homes looked their pieces up in the index of links, which no longer lists a promise that was made at its home. `stripes` had only promises that the root made, so
it passed, while the solver's first node aborted. It now has both kinds.

## What is left

- A file from outside the cluster is still copied whole to every machine.
- A machine that is lost before its segment has been copied sends the job back to its last checkpoint.
- The simulator has no keepers to take segments, so only tests of real processes reach this code.

## The solver's factors on real machines

At two million unknowns the factors are 13 GB, nearly all on the one machine that made them. On 32 machines of 8 cores a first job was cancelled at 100 s, while its result was being copied.
The next filled that machine's disk, went on without it, and ended with the right digest after 178 s. Its second attempt took 128 s, from a checkpoint of 4% of the tasks.

The later job, with `--input-from`, was cancelled after 130 s. It had moved 18 GB and was then running about 1,100 tasks a second. We guess that it loads the factors on other machines than hold them, and
then substitutes across the network. We have no trace. Placing the loaded factors as the factoring would, on a machine that holds their segments, is the first thing to try.
