# Names that go, come late, or sit on loopback

A keeper resolved its first `--join` name at every greeting, and at its start, and threw if that failed. So once the first
machine's name had gone, nobody could join and no survivor could restart. It now asks once, and "unresolved" is an answer.

The one machine that needs the answer is the founder. Two ways were weighed for a name that comes late:

| Way | Why or why not |
|---|---|
| Do not start until the name resolves | Every machine would block, and `--detach` would time out, though only one can be the founder. |
| Start as a joiner, keep asking, and start again if the name proves to be its own | Chosen. The restart already existed for `rekey`. |

Debian puts the host's name at 127.0.1.1, so the manual's `--advertise "$(hostname)"` gave the others a loopback address.
Refusing would have been safe, but the manual's command must work. A joiner takes its address on the route to `--join`, which is what
the other side sees. The founder has no such route: it takes its only outer address, and asks if it has several. The default
route's address was considered and dropped, as a guess. A keeper on loopback also turns away a distant one, whatever put it there.
