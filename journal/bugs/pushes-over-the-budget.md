# Pushed values overfilled their reader, and a seed's run depended on the build

**Found by** a model that ran CI on a clean clone. `MemoryTrap.PushesFillTheReceiverOfManyReadyTasks` failed every time in one build and never in another of the same commit.

**The budget.** Values of up to 1 MiB are pushed to those who have attached. Room was made by evicting, but a copy is evictable only once it has been handled, and one poll may bring any number.
The test's two seeds hid that: over 100 seeds the peak was 40 MB, for a budget of 25.

A value that finds the domain 15/16 full now leaves only its head, which the transport could already do. It is then treated like a large value: declined, or pulled if a task has reserved room for it.
A relay never feeds such a value while it arrives, since its window would push the whole bulk.

The test's figure is the heap's high-water mark, so it includes holes, and a shifted schedule once took it to 24.1 MiB of 24. Over 95 seeds it reached 23.7 MiB,
and the memory in use at any arrival never passed 22.5 MiB, which is 15/16. So the budget holds, and that one peak was within the 32nd that resident memory may exceed it by.

**The seed.** Places where a thread may be preempted were told apart by their offset in the executable. They are now numbered in the order in which the run first reaches them. Two more dependences went with that:
the length of an error message, which held the source's folder, and the key of a decoded copy, which held a function's address.

**Tests.** `MemoryTrap.PushesPileUpForAReceiverThatIsPaused` and the plant `pushed-without-room`. `check-plants` builds each copy at another path, and counts a seed only if it passes in the clean one.

**Cost.** A delivery of over 1 KiB has up to 16 more bytes of header. On a full domain, a value that is needed at once takes one more round trip.
