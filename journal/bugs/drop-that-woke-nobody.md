# A job that had its result never ended

**Found by** a model testing the extremes.

**How it showed.** A job left droppable tasks that waited for a message. It used no processor, and did not end. Checkpoints hid this by waking the domain now and then.

**Cause.** A sweep that dropped a task withheld the domain's answer to the idle wave. The drop woke no worker and set no deadline, so nothing asked again. Likewise no sweep came at all while a domain's workers slept.

**Fix.** Such a sweep wakes the agent again. A domain with watched and unfinished tasks also sweeps every 50 ms while it sleeps.

**Test.** `Growth.AJobEndsThoughItsDropsWakeNoWorker`.

**Cost.** Such a domain wakes 20 times a second.
