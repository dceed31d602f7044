# Crossed dials that took over a second cancelled each other

Found by a model tracing restarts. With one slow machine among 64, a restore had not ended after 25 s.

**Cause.** The lower peer's dial is protected only for its turn. A slow handshake outlasted that, each end dropped its own dial for the other's, and both dialled again: 10 dials in place of 2.

**Fix.** A dial's turn lasts twice its handshake longer.

**Test.** `Connections.CrossedDialsThatTakeOverASecondAreNotRepeated`. **Cost.** None was seen: 32 stand-ins restart in 0.6 s either way.
