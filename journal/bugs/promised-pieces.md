# Pieces that were set through the root's promises all landed on its machine

**Found by** a model testing the cluster. 40 pieces of 6 MiB ran out of memory on four machines of 128 MiB. e7665cb fails too.

**Cause.** A value lives at its promise's home, which is fixed when the promise is made, and is part of the address that every future of it holds. With no `place`, that is the maker's machine.

**Open**, in `tests/open/test_pieces.py`. No fix was tried. The maker does not yet know who will set the promise, so the value would have to stay at its setter while the home kept only a pointer.
That changes the protocols for reading, freeing and saving values. Giving each promise the `place` of its setter avoids it.
