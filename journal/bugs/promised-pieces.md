# Pieces that were set through the root's promises all landed on its machine

**Found by** a model testing the cluster. 40 pieces of 6 MiB ran out of memory on four machines of 128 MiB. e7665cb fails too.

**Cause.** A value lives at its promise's home, which is fixed when the promise is made, and is part of the address that every future of it holds. With no `place`, that is the maker's machine.

**Tried.** A promise that has no `place`, and that no parcel has carried yet, moves its home to the machine of the task that it is given to. All of its futures still point to one cell, so no protocol changes.
The code is `experiments/home-follows-the-promise.patch`. On the simulator, with 32 values of 2 MiB on four machines of 32 MiB:

| Runs of 8 that ran out of memory | Without | With |
|---|---|---|
| One task makes each promise and gives it away at once, for all four machines | 8 | 0 |
| It makes all the promises first | 8 | 8 |
| Tasks on all four machines make promises, which one machine sets | 0 | 8 |

**Why it was not kept.** The last row follows the manual, and would stop working. No machine's room says which home is right, since all are empty when the promises are made.
Nor can the move serve a coroutine whose history has the address already, or a setter that is stolen.

**Open**, in `tests/open/test_memory.py`. A value would have to stay at its setter when its home is full, while the home kept only a pointer.
That changes the protocols for reading, freeing and saving values. Giving each promise the `place` of its setter avoids it.
