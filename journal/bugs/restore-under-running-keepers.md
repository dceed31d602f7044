# A restore under running keepers drew no timeline

- **Found by** a model that tried the [timelines](../reports/timelines.md) as a client.
- **Showed as** a job that was done, with exit status 0, and had the files of both pasts. The holders' `catalog` folders had been copied back while their keepers ran, and only etcd had died.
- **Cause.** A keeper took its copy for no backup if it had itself taken that seat. But etcd's files are etcd's, and the backup had the same seat.
- **Fix.** A keeper vouches only for an etcd that it has itself stopped, while that was sound. One that has died, or whose files were found damaged, counts as taken up from a disk.
- **Test.** `fences_timelines_RunningKeepers`.
- **Cost.** When most of etcd's processes die at once, running groups go back to their checkpoints, as they do when most keepers die.
