# After one large value, every send waited for the whole cluster to be idle

**Found by** a model testing the promise protocol. 200 small blocks took as long as an unrelated task slept.

**Cause.** A claim was granted only if the receiver could make that much four times over, although the bytes were there already.

**Fix.** It is granted if the receiver is under its ceiling with half a window more. The room for one large value is now [the receiver's own check](many-senders.md).

**Test.** `Stall.CreditComesBackAfterOneLargeValue`.

**Cost.** None.
