# The catalog's files moved badly among full disks

- **Found by** a model testing the catalog.
- **Showed as** three hangs. A full holder could not go on alone after `forget`. The files moved to a machine that had just started on a full disk, and stopped there. Two full holders never moved to machines that had room.
- **Causes.** A lone holder writes a spare file, for which one of two had no reserve. A machine said that it had room until its first look at its disk. Only exactly one full holder counted as a reason to move.
- **Fix.** Each of two holders keeps room for the spare. A machine looks at its disk before it speaks, and again when it is asked to hold the catalog. Full holders move one after the other.
- **Tests.** One for each in tests/catalog/test_reserves.py.
- **Cost.** Twice the reserve on each of two holders.
- **Left.** A newcomer's disk can still fill in the instant between its consent and its first write. The catalog then waits for room, or for another machine that has some.
