# Large data stays where it is

## The problem

The factors of two million unknowns take 13 GB or more. A result passed through the first machine, reached another job only through the client, and was then copied to every machine.
[An earlier try](scale-and-segments/large-results.md) had shown that segments work, but it came before lives, set-aside results, failure domains and eviction.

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

## Mistakes

- The helper that moves bytes through a socket counted items, so a request of 24 bytes went as one byte.
- A whole result has the same hash in each attempt, so a second attempt needed no more room. Segments differ, and at first stayed until the job ended.
