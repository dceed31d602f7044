# A cut between two machines held up a checkpoint for 30 s

- **Found by** the authors of [detours](../transport/transport-detours.md).
- **Showed as** no commit for 30 s, which is longer than any final cut may take.
- **Cause.** A copy waits that long for a busy disk, and could not tell one from a broken path.
- **Fix.** The kernel probes such a connection each second. After 5 s with no acknowledgement, the copy goes to the next partner.
- **Test.** tests/cluster/giving_way/test_cut_copies.py.
- **Cost.** Two small packets a second on an idle connection.
- **Rejected.** `TCP_USER_TIMEOUT`, which also ends a connection whose reader is only slow.
