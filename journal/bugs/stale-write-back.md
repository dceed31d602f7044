# A deposed coordinator wrote its old records over a site's snapshot

- **Found by** two models, testing histories and the operator's tools.
- **Showed as** a done job vanished with no `forget`. And the reverse: nothing was written back, though every machine was up, if one keeper had restarted while the etcd was away.
- **Cause.** [Writing back](site-etcd-gone-back.md) needs that no other keeper has been elected. That was read from the coordinator's own board, which after a pause still shows everyone following, and to which a restarted keeper cannot return without the catalog.
- **Fix.** The coordinator asks each machine then and there for the newest write that it knows of. All must answer, and each must name the coordinator as that write's author. It also gives up if another has written to the etcd since it looked.
- **Test.** tests/keepers/test_site.py, `WriteBackTest`.
- **Tried.** At first a machine gave only the highest mark that it knew. One from a lost branch was then hidden by what it had heard since, and `LaggardTest` failed once. It now gives both.
- **The test** once lost its followers' restart, and its five seconds' wait, when it gained the frozen coordinator. Both are back, and the silent followers are a test of their own. The system passed unchanged.
- **Cost.** One call to each machine, in turn, before writing back.
