# A plain loop of `hmatrix::factor`

**The problem.** Each system chose the first machines of its team, so 48 in a loop took 3.0 times as long as with teams by hand, and a loss restarted them all.
The library cannot mark its tasks as groups: it does not know whether it is in a loop, nor whether its caller keeps the factors, which would then all be copied to one machine.

| Option | Verdict |
|---|---|
| A call such as `hmatrix::sweep` | The plain loop would stay slow. Not built. |
| Each system takes the next machines | Kept, for systems that are no group. It gives no recovery by groups. |
| The library marks *stages*, and the trunk counts their handles once it is quiet | Chosen. |
| A group's last checkpoint as its value, so that kept factors are groups too | It needs the trunk to pin that checkpoint. Not built. |

Marked tasks wait until the trunk is quiet, which a library's caller never asked for. So stages wait a second at most for a busy job. That needed a list of the withheld tasks, since the cells cannot be scanned while workers run.

16 systems of 6,400 points with two solves each (`hmatrix_loop 16 80`), on two stand-ins of one worker, on a loaded host:

| | Seconds | Peak MiB |
|---|---|---|
| Before | 8.3, 8.4, 9.2 | 445 to 545 |
| Machines in turn, and systems in order | 6.8, 7.0, 7.8 | 675 to 972 |
| The same, with a priority for the solves | 6.0, 6.2 | 224, 279 |
| Groups | 5.6, 5.8, 6.1 | 317 to 327 |

The second row's memory was first blamed on cached copies. In fact a solve had a rank and no priority, so it waited behind every later system, and kept its factors alive.
On four stand-ins that shared two cores, 48 systems took 1.23 times as long as teams by hand. With one of five machines killed, one group of a loop of 30 restarted, and the trunk did not.

The simulator's random programs found one deadlock: a restore left a marked task with cold arguments outside the first domain, where nothing would ever release it.
