# Large data stays where it is

## The problem

The factors of two million unknowns take 13 GB or more. A result passed through the first machine, reached another job only through the client, and was then copied to every machine.
[An earlier try](../scale/scale-and-segments/large-results.md) had shown that segments work, but it came before lives, set-aside results, failure domains and eviction.

## Options

These were reasoned, and only the chosen ones built.

| For | Option | Verdict |
|---|---|---|
| A piece's form | A stub into the store's files, which a checkpoint may have written already | Saves one write. But those files hold dead records and one job's block names, and a result must open in every later release. |
| | **A segment for each home, and extents in the head** | One more write, and a format of 24 bytes a row. |
| Telling a segment's owner | By the head that lists it | The head is on other machines, which may be down. The earlier try's segments would have passed for inputs, and gone once a restored catalog listed their job. |
| | **By a first line of its own** | Every rule for results then applies as it stands. |
| Who looks up extents | The node, as before | Puts the result's format and the retries into every program, for good. |
| | **The keeper** | The node's part is one request. Results of old formats, large inputs and shared files are then all lists of extents. It costs a copy through a socket. |
| A source's head | Copied to every machine as an input, as before | An older release's result is all head. |
| | **Read in ranges too** | Holders take a checksum of each MiB whenever they check a file. |
| Pinning a shared file | Size and time | Misses a change within the clock's step, and refuses a file that was only touched. |
| | **Checksums taken by `submit`** | The client reads the file once. |
| When `--out` is written | After `done` | A script that sees `done` would find no files. |
| | **Before** | A new coordinator takes the result up and writes again. A folder that fails must not lose the result, so then the job is done and `wait` fails. |
| Older programs and large inputs | Look for a mark in the program | A script that starts the program has none. |
| | **The node says so when it starts** | The first attempt is thrown away, before it can have saved anything. |

Clients of NFS may write back whole pages, so two machines that fill one page could undo each other. So all read their bytes back once all have written, and after any failure one machine does it all.
That has run only on a local file system.

`troth run` keeps whole results. Its hosts' folders outlive the cluster, and no one of them would have every segment.

## Two jobs

`tests/cluster/large_data/test_two_jobs.py`, once each, on a quiet host of 32 cores and one disk, as four stand-ins of 8 workers. Each job loses a machine after its second checkpoint, and both give one digest.
The first loses its first machine, and the second the one that wrote most of the factors.

| Unknowns | Segments, GB | Factor, solve and save, s | The second job's last attempt, s | Both, with the cluster's start and healing, s |
|---|---|---|---|---|
| 524,288 | 0.6, 0.8, 1.7 | 18.2 | 1.0 | 27.7 |
| 2,097,152 | 2.5, 3.3, 8.4 | 99.1 | 28.8 | 149.0 |

The solver's code for saving and loading did not change.

## Against the disk

The yardstick is two synced copies written at once with `dd`, and the target 1.5 times that. An input is submitted and read in parts by four stand-ins, and a result is made by them. Seconds:

| | Yardstick | Input | Result |
|---|---|---|---|
| 480 MiB, two busy cores, before | 1.9, 2.3, 2.1 | 5.2, 5.5, 4.7 | 4.8, 4.9, 3.0 |
| The same, now, in turn with those | 1.4, 1.7, 2.0 | 3.1, 3.4, 3.4 | 2.1, 1.8, 1.5 |
| Earlier that hour, with segments and ranges alone | 1.8, 1.4 | 3.4, 3.6 | 1.6, 1.4 |
| Then with both copies made at once, and early writeback | 1.7, 1.7, 0.5 | 3.2, 2.6, 2.7 | 1.3, 2.2, 1.9 |
| 96 MiB, eight quiet cores, now | 0.08 to 0.09 | 0.41 to 0.73 | 0.17 to 0.21 |
| 960 MiB, the same; medians of nine | 0.69 | 3.3 | 1.5 |

So results meet the target only on the slower disk, and take 2.2 times the faster one's time. Inputs miss it on both, by 2 and by nearly 5 times.
Of 3.3 s, about 1.6 are the client's checksum and the upload, 1 the wait for both copies to be synced and read back, and 0.6 the job.

We guessed that the receiver's one thread bounded the upload. Storing a chunk while decrypting the next, and sending records corked, gave 2.6 to 3.5 s against 2.5 to 3.6, for 7% more CPU: [experiments/overlapped-receive.patch](../../experiments/overlapped-receive.patch).
Several connections for one file have not been tried.

## Mistakes

- The helper that moves bytes through a socket counted items, so a request of 24 bytes went as one byte.
- A whole result has the same hash in each attempt, so a second attempt needed no more room. Segments differ, and at first stayed until the job ended.

## Segments and shared folders in 0.4.0

If the `pieces` of a submitted job's files have over 64 MiB in all, each machine writes those that it has to a *segment* on its own disk. A second machine takes a copy.
The result's *head* has the text, each file's `bytes`, and where the rest lies. No one file has such a result, so save it with `troth result`.
In the report, each of `result_copies` has the `head`, and its `path` is the folder that the head lies in. `result_segments` has `{hash, bytes, machines}` for each segment.
There are at most 1,025. Pieces of a machine that has under 1 MiB of them go to the first machine's.

Each segment has the [guarantees](../../docs/cluster/guarantees.md) of a whole result, on two machines of its own. So:

- A result is lost if both holders of any one segment are lost before either is replaced. [Failure domains](../../docs/cluster/operations.md) keep those apart.
- A stopped cluster gives it only from a folder that has all the holders' folders below it.
- A machine that is lost before its segment has been copied sends the job back to its last checkpoint.

With `submit --out DIR`, the job waits until its files are also synced in `DIR`, where they get their names once all are whole. Each holder of a segment writes its own bytes, and reads them back.
If one cannot, a holder of the head writes everything. So a folder that is not shared gets the files on that machine alone. They [spare the job's inputs](../../docs/programs/api.md), and belong to the keepers' account.

The report's `out` has the `folder`, that `machine`, and an `error` or "". If every machine that tries is refused by the folder, the job is done without it. After any error, `wait` says why and exits with 1, and `troth result` fetches the files.
The cluster keeps its own two copies until `troth delete`.

| If | Then |
|---|---|
| A machine that has a file is away | The job waits for it. An emitted file that is lost is named, and the others are written. |
| The folder refuses the files | Machines try for a minute, or for 15 s if it is missing. `waiting` has the cause. |
| A writer hangs | Another takes over after 20 s, and a second more for each 5 MB or 20 files. That wait doubles each time. |
| The job is cancelled | It is shown so once its drafts in `DIR/.troth-LIFE` are gone, and writes nothing afterwards. If the folder hangs on every machine, it waits only for a writer that is silent or is naming files, and the drafts go later. |
| The cluster is a [copy](../../docs/cluster/catalog.md) | Jobs that came with the copy write nothing, and get an error. |

## Segments and extents, in 0.4.0

At a job's end, domain 0 asks the homes of the result's pieces for their sizes. If they are large, it names them in waves, and each home appends its own to a *segment*.
It gets back *extents*, each the place and checksum of up to 1 MiB, and those go into the result's head. A segment is an *annex*: a kept file whose first line names its job's life, so that it is known without the catalog.

An input that stays in place is a list of such extents, in segments, in a head, in a large input's two copies or in a shared file. A node asks its keeper for a range, over a local socket.
The keeper reads the extents from its own copy, or has a holder read them. A copy that fails a checksum is passed over, and then mended.
