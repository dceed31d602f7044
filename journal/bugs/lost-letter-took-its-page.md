# One lost message or emitted file stopped the repair of up to 63 others

**Found by** a model reviewing the keeper, and two testing clients and upkeep. The sound files stayed on one machine, `retire` never ended, and the next loss took them. Sending a lost message again stored nothing, and exited with 0.

**Cause.** A page is copied by one request, which gave up at the first file with no copy. A known name with the same hash was answered from the catalog alone.

**Fix.** The request goes on, and names the files that it could not get. Those move to a page of their own, which still names their old holders in case one returns. The new page is written first, and a letter that is in two pages counts in the later.
Marking the letter as lost within its page was considered, but the page would then have forgotten a holder that was only away.
A message that is sent again has its page read, and is stored again if no copy is sound.

**Tests.** `LetterTest`.

**Cost.** A repeated `send` reads up to a page from two disks.
