# A task read a buffer whose bytes had not arrived

**Found by** a model testing the promise protocol. With 18 domains or more, three hot values that shared a buffer of over 1 MiB gave a `done` job with millions of wrong words.

**Cause.** A relay publishes a value while it is still pulling it. Writing the head named the value's buffers, and naming listed any block that had a second reference,
which a later pull of the same buffer gave it. The next value to name that buffer bound to it as whole, and woke its readers.

**Fix.** Naming (`give_names`) is apart from writing names, and is only for a parcel that is whole. A relay that is still pulling passes on the names that came with the head.
That also keeps a buffer's identity beneath a relay, where it used to get a new name or none.

I read the other ways to a block's bytes. Arguments and remote sets are admitted only once their pull has ended, a checkpoint's drain waits for that, and all three bind through the one table.
Its other writers are the end of a pull, `take_bulk` after its copy, and the loader after its checksum.

**Tests.** `PromiseTrap.AValueNamesABufferThatARelayIsStillPulling`, and the plant `listed-before-arrival`. A third of the random programs on large clusters now have hot values that share a large table;
6 seeds of 1,000 catch the plant.

**Wrong guess.** The first random programs passed with the fault planted. Their table was first sent as a task's result, and so had no name at all ([shared-table](shared-table.md)).

**Cost.** None.
