# A stalled path ends no attempt

**Problem.** On 32 real machines `tidewell` restarted twice in each of two runs, with no fault injected: one machine could not reach one other for over 6 s. The transport
gave up a connection only at 6 s, which is just when the keeper ends the attempt. Nothing said whether a connection, a path or a machine had stalled.

**Options.**

| | Why not, or why |
|---|---|
| Hang up sooner | A slow peer loses each connection before it can answer, and a healthy one that was merely late resends everything. |
| **Spare dials race the old connection** | Nothing is given up until something better has proved the key. Which one wins is also the diagnosis. |
| A third domain forwards chains | It would see the values, and need acks and resumption of its own. |
| The third keeper splices | It needs the keepers' addresses and credentials in the nodes, and a second protocol. |
| **The third transport splices sockets** | The stream, its resumption and its TLS session are unchanged, and the attempt's key already says who may ask. |

**Not dialling a late process.** A busy process is silent far more often than a path is, and a thousand peers that each dialled it would cost it over a second of handshakes. So dials wait for
evidence from our own kernel that the other's is silent. A path can break after the last byte was acknowledged, which leaves the kernel nothing to resend, so a silent lane writes an empty ack first.

**What a plain version would have broken.** Any word from a peer used to end its silence. A path that drops large packets passes a handshake, so each new connection would have brought a word, and the pair would
have dialled for ever with no progress and no `unreachable`. Now only an ack of ours ends a silence outright. Other words end it if our kernel is not resending and the connection is older than the silence.

**A wrong first order.** Direct dials and detours first took turns. But a machine that wakes from a pause would then often be reached by a detour first, and the log would blame the path. Each step now has both.
That broke the path which drops large packets, where the direct dial won every time, and a test caught it. So direct dials stop once one has got through in vain.

**The keepers.** `link_check` runs only between the coordinator and another machine, and the tree already goes round a broken link there, so it is unchanged. The checkpoint copier falls back on a spare partner and stays with it.
A cut in the middle of a copy holds up that one checkpoint for 30 s. That was left.

**Not known.** Which of the three had stalled on the real machines. Fifty jobs on twelve of them logged no stall.

## The times in 0.4.0

A silent connection is kept while spare dials race it. The first to get through takes its place.

| Silence | What is done |
|---|---|
| 0.4 s | A write, to see whether the peer's kernel still answers. While it does, only the process is late, and the steps below wait until 3 s. |
| 0.5 s | A dial from another port |
| 1 s, and every 0.5 s | Another, and a *detour* through a third domain, each in turn. That one checks the key and then splices two sockets. The ends have their own TLS session through it. If a new direct connection has not helped, only detours are tried. |
| 3 s | `unreachable` |

A detour's dialler tries the direct path after 1 s, and as often from then on. That doubles with each new detour, up to 32 s. Two machines alone have no detour.
Keepers make none: a checkpoint's copy goes to another partner, after 5 s or, if it had begun, 30 s.
