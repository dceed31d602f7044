# One way to make a call

The keeper spoke frames of JSON over blocking connections, a thread for each. The catalog spoke HTTP over coroutines on one thread. Each had its own dialling, handshakes,
pool, accept loop and idea of what an error meant, so a fix to one missed the other.

| Option | |
|---|---|
| The keeper's requests move to the catalog's stack | The tree's links, files and checkpoint copies are streams, and link checks need a new connection each time. They would stay, so there would still be two. Not built. |
| The catalog moves to the keeper's (chosen) | `Connection`, `Caller` and the acceptor serve both. HTTP is twenty lines that format a request to etcd and parse its answer. Handlers may block, so two thread pools went too. |

It costs threads and descriptors on the catalog's holders, since each caller that keeps a connection has a thread. Idle clusters on one busy host, old and new in turn. The new build also has the watch for stalls.

| Machines | Most threads | Most descriptors | Idle CPU of a keeper, % of a core | Keepers' CPU to start, s |
|---|---|---|---|---|
| 5, before | 21, 21, 21 | 46, 48, 49 | 0.95, 0.77, 0.68 | 1.20, 1.36, 1.19 |
| 5, after | 22, 23, 22 | 78, 102, 94 | 1.05, 0.90, 0.97 | 1.24, 1.25, 1.23 |
| 40, before | 49, 49 | 186, 188 | 0.48, 0.42 | 6.9, 6.1 |
| 40, after | 75, 77 | 298, 306 | 0.55, 0.60 | 7.5, 8.5 |

That stops growing at about 40 machines, because only the coordinator's children greet the holders. Sampled every 3 s through the `many` scenario, no keeper had over 86 threads or 451 descriptors.
It has not been measured on 1,000 machines. Each connection holds four descriptors, three of them for its own event loop. If descriptors run short, driving OpenSSL with `poll` would leave one.
