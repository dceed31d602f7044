# A job whose root returned its pieces as futures never took a checkpoint

**Found by** a model testing recovery. Every fault lost all work, and twenty failed the job.

**Cause.** Checkpoints were cancelled when the root's value was set.

**Fix.** They are cancelled when two waves in a row find no task unfinished or on its way. Waiting for the job to be quiet would have made every job finish the checkpoint that it was writing.

**Test.** `Checkpoint.TheyGoOnUntilTheLastTaskAndNotTheRootsValue`.

**Cost.** Three more waves at a job's end, beside those that find it quiet.
