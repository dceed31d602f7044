# One full disk stopped jobs that did not need it, and the queue

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** a one-machine job retried for ever with the full machine as its spare. A program that starts nowhere never failed, and one too large for memory held the queue without end.
- **Cause.** The spare was chosen among all machines and then kept. A job was judged by every machine that was up, including one that could never try it.
- **Fix.** A job remembers which machines were unfit for it. They are not its spare while they sit out, and it is not judged by them. It holds the queue only for machines that it could get. A third bad copy or failed fetch on one machine counts as unfit too, and a job that keeps proving machines unfit after it has run steps aside between attempts.
- **Test.** tests/placement/test_full_disk.py and `placement_test.cpp`.
- **Cost.** If the only other machine is unfit, a one-machine job runs with no spare, as when that machine is down.
