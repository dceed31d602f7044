# A founder with an old disk answered before it was called

- **Found by** a model that looped a test of the catalog under ThreadSanitizer.
- **Showed as** a list without a confirmed write, in one run of 112, from a machine restored to when it was alone.
- **Cause.** It listens for half a second. Holders were meant to call it five times a second, but the thread that calls slept for half a second once the news was two seconds old.
- **Fix.** That thread wakes ten times a second while the machine is missed, whether or not it is still a holder.
- **Test.** tests/catalog/test_moving.py, `test_it_is_called_several_times_while_it_would_listen`.
- **Cost.** Ten refused connections a second from each holder, for as long as the founder is away.
- **Wrong guess.** This was not why `test_a_disk_from_when_it_was_alone_is_called_back` had once failed, and nor was a port taken by another test. That commit failed 40 runs of 55, each with [the race in `std::regex`](etcd-versions.md), and the commits after its fix none of 212.
