# A shared buffer was charged once for each value that held it

**Found by** a model testing the promise protocol. A task with three inputs that shared 60 MiB, already on its machine, was said to need 240.

**Cause.** A reader declined, reserved and counted copies by each value's whole size.

**Fix.** When a head comes, the proxy notes how much of it is here already, and the name of the largest buffer that is not. All three use the rest, and a task's need counts each such name once.

**Test.** `Charge.ABufferThatInputsShareCountsOnce`.

**Cost.** 16 bytes in each link. Inputs that share several large buffers, none of them here, are still charged for all but the largest more than once.
