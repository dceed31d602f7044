# One paused machine kept restarted keepers from electing for 80 s

**Found by** a model reviewing the fixes, whose random load met it on a site's etcd.

**Cause.** A keeper that holds no part of the catalog stands only after ten tries of the coordinator, and a silent one costs five seconds a try. With a site's etcd that is every keeper.
Before that, its greeting gave the silent machine ten seconds, twice, since the first `--join` address was listed twice.

**Fix.** With a site's etcd that answers, a keeper may stand three seconds after it lost its place. Each address is greeted once, and briefly by a keeper that returns to a site's etcd.

**Tried.** Blaming the greeting alone, and not repeating it: that left 60 s.

**Test.** `tests/keepers/test_site.py`, `test_a_paused_machine_does_not_hold_up_those_that_restart`. It costs nothing.
