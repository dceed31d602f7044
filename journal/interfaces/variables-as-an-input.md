# A job's variables travel as an input

0.3.0 recorded a job's variables in its catalog record. etcd keeps every write in its log and in free pages, and neither can be scrubbed.

| Option | Why not |
|---|---|
| Compact and defragment etcd after a deletion | The log still has the write, and a site's etcd is not ours to compact. |
| Encrypt the values in the record, and delete the key | The key must be kept on two machines, repaired and released. That is a kept file, so it may as well hold the values. |
| A new kind of kept file | Every list of a job's files would need it, and those lists have been a source of lost data. |
| The coordinator makes the file | Its disk may be full, and `submit` already has a way round that for inputs. |

So `submit` moves the values into a file, which is an input with a name that no file can have. It is copied, repaired, moved by a drain and released as any other.
The client holds it in memory. The record has its digest, which is enough to tell whether a repeated `--id` means the same job.
That digest guards against accidents and is not a password hash: whoever can read the catalog, and knows all else in the file, can test guesses at a value.

Inputs stay in each machine's cache for a day. This file is known by its first line, so a restarted keeper knows it too, and it goes as soon as no order names it.
It has the job's id in it, so another job with the same variables does not keep it there.

## What earlier releases left

Each era of the catalog starts a new etcd from a table of records, and deletes the old one's folder. An upgrade needs a restart, and so a new era.
The values of ended jobs are taken out of that table. A job that has not ended still needs them, and moving them to kept files before a catalog exists would
need a second way to make copies. So they stay in its record, and its deletion asks for a new era. That wish is written to the catalog first, so it outlasts the coordinator.
