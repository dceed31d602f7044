# How the Python package reaches a cluster

## The problem

An inversion loop in NumPy had to run the `troth` command and parse what it printed. A package should replace that without a second copy of the client's rules:
finding the coordinator, telling a copied folder from its original, taking up new credentials, and submitting exactly once. It should also leave room for a round trip to a running job in under 50 ms.

## Options

| Option | Verdict |
|---|---|
| Speak the keepers' protocol from Python | Not built. It copies those rules. |
| An extension module | Not built. pip would need the C++ compiler and libraries, and a wheel for each Python. The client also uses signals, `fork` and `/proc/self/exe`. |
| A command for each call | A process and a TLS handshake each time. Two calls use up the 50 ms. |
| A `troth session` child that keeps its connection, with lines of JSON | Chosen |

Medians of three alternating rounds, in ms, on three stand-in machines sharing four cores of a host with a load average of 130:

| | Session | A command for each call |
|---|---|---|
| The report of a job that is done, confirmed by the catalog | 4.5, 2.0, 2.5 | 32, 26, 27 |
| The state of a job that is held | 2.9, 0.3, 1.0 | |
| A result of 4 MiB, into an array | 48, 37, 40 | 54, 53, 52 |
| A whole job that returns an array of 8 kB | 234, 230, 245 | |

A result gains little. It still opens new connections, to the coordinator and to a holder, and goes through a file.

## Smaller choices

- One thread asks after each waiting job in turn. A blocking wait for each would need a process for each job of a sweep.
- `Future.cancel` refuses once a future is running, so a `Job` stays pending for its base class until it ends.
- A session has the folder and environment of its start. It is replaced before a submission if either has changed, which needs no code in the command.
- A cluster that Python starts has the lease of `troth run`, held by a session of its own. So a killed Python leaves no keeper.
- setuptools builds in `build/`, as CMake does, and packs whatever is in `build/lib`. It is given `build-python/`.
