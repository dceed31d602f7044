# `status` and the dashboard stayed with a deposed coordinator

- **Found by** a model testing the clients.
- **Showed as** a finished job shown as running, and advice to forget the healthy majority.
- **Cause.** Only a job's summary told the client to try others, and only two commands obeyed.
- **Fix.** Every answer of a coordinator that cannot reach the catalog says so, and `Client` believes it only after the other keepers have had their turn.
- **Test.** tests/lives/test_cut_off.py.
- **Cost.** With no majority anywhere, `status` first tries the other keepers for some seconds.
