# Ten thousand jobs

With 2,000 queued jobs, one coordinator kill began elections that never ended. A new coordinator doubts every copy, and started a thread and two handshakes for each job at once.
Bounding that alone would have left three more costs that grew with the queue.

| Cost | Now |
|---|---|
| Each report, and each confirmed copy, made the coordinator look at every job, and each look listed every job's claims | Jobs that have never run are dormant. Only the head of the queue is looked at. |
| Every queued job had an order on the board, which each keeper is sent whole | Only jobs that may have a checkpoint do |
| The catalog came in one answer, which was asked for again every 200 ms while it was on its way, and was parsed on the loop | Pages of 256 at one revision, parsed before the loop is entered |

Copies are confirmed eight at a time, over connections that are used again. Hard links to one program share one checksum, and a file is synced once in a keeper's life.
One inventory for each machine would need fewer calls, but a second path for what `keep` already does; the round is in the background, and no job waits for it.

With 10,000 queued jobs on three stand-in machines, at a load average of 33 on 32 cores, a job ended 2 s after the kill, after one election. No keeper passed 41 threads, 164 descriptors or 141 MiB.
The limit is twice that many jobs.
