# A gather overfilled its home

**Found by** a model testing the promise protocol. Twelve machines each set a promise of 8 MiB on a machine of 64.

**Cause.** Credit is claimed after the bytes have gone, a sender that owes nothing may send any size, and the home pulled at once. The windows were sized for eight senders.

**Fix.** The home defers a pull for which it has no room, and the bulk stays with its sender. One that nobody can use yet leaves room for two that somebody can, but after a second needs only to stay under the producers' ceiling. The stall breaker ranks deferred pulls with held tasks.
A sender that is over its own share of an eighth of the home's budget lends even small bulks, so they can be deferred too.

Asking for credit before sending was the other design. It costs every large send a round trip, and blocks a worker that holds the wrong value.

With 99 senders the job still failed at first. The stall breaker preferred wrong deferred pulls to a blocked sender, whose one worker the needed task was waiting for. Sends now come first, since they take no room.

**Test.** `Arrival.ManySendersWaitForOneHome` and `TheWindowsOfManySendersDoNotAddUpPastTheBudget`.

**Cost.** A checkpoint waits for deferred pulls, and is given up if the job stalls meanwhile. In a large cluster claims are more frequent, and a burst to one peer is pulled, which takes a round trip more.
