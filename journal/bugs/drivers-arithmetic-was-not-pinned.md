# One lost machine cancelled a sound driver as not deterministic

- **Found by** a model that tested drivers.
- **How it showed.** Before the first checkpoint, machines that round otherwise became the majority, and computed a returned value again with other bits.
- **Cause.** A job's kind of machine was recorded only with a checkpoint or an emitted file.
- **Fix.** A driver's job records it when its first attempt starts, and has no desk until that is saved.
- **Test.** `driver_Reruns`.
- **Cost.** One more write to the catalog before the first call runs. The job waits if every machine of that kind is away.
