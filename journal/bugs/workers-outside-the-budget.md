# Many workers took a node past its resident limit

**Found by** CI, where `budget_ManyWorkers` was once 0.3 MB over on a loaded host.

**How it showed.** With pauses put into the heap and a checkpoint every 20 ms, a node of 16 workers had 12.6 MiB resident beside its heap. The manual allows 10, and one worker takes 6.5. So a heap of 62 of 64 MiB fails the test. That much was not reached here; the most was 71.5 MiB in all.

**Cause.** Nothing counted the workers' stacks and arenas. And load lets the job last until its first checkpoint, which started a writer for each 8 MiB, with 0.5 MiB of buffers to copy evicted blocks.

**Fix.** Each worker beyond the fourth counts as 256 KiB of the budget, up to a sixteenth. A checkpoint has a thread for each 32 MiB of the budget, and copies in pieces of 64 KiB.
Only one thread at a time gives pages back, since they count as gone before they are.

**Test.** `test_their_stacks_count_against_the_budget`.

**Cost.** 64 workers have 15 MiB less for values.

Two wrong guesses: that workers overdrew the heap between their check and their allocation, though it never passed 60 MiB, and that the program's pages could be shed once more, which gained nothing.
