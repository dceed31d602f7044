# After a restore, the readers of one table ran one at a time

**Found by** a model testing cuts and reclamation.

**How it showed.** 128 tasks that read one table of 90 MiB took 16 s. After a kill, about 32 began in a minute.

**Cause.** Each was held back with the cold table's size as its need, and kept that reservation while it ran, though the first had read the table back.

**Fix.** A task gives back what it reserved for inputs that it did not have to read. After a read of a sixteenth of the budget, the needs of held readers are counted again.

**Test.** `Growth.TheReadersOfARestoredTableRunSideBySide`.

**Cost.** One look at the held tasks after each such read.
