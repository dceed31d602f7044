# Forked nodes moved each other's place in a file

**Found by** a model trying faults that users of other systems report.

**How it showed.** `main` opened a table, and tasks sought and read under a lock. With two nodes, most lookups gave another entry and the job was done.

**Cause.** A forked node shares each open file description with its siblings, but has its own copy of the lock.

**The first fix was wrong.** It ran all of a machine's nodes in one process if any descriptor was open, even an inherited one. A model reviewing it got wrong answers from a program with static scratch and one worker in each node.

**Fix.** Each descriptor is treated by its kind.

| Descriptor | Nodes |
|---|---|
| A file or folder that is read | Each opens it again, at the same place. The first keeps the original, and the locks on it. |
| A file that is only written | With several workers each, they are one process. With one, they share the place, as a log needs, and one that seeks gets its own first, as a table needs. |
| An appended file, anything else that is only written, a copy of a standard stream, `/dev/null` and its kin | They share it. |
| A socket, a pipe that is read, another device, a file that is open both ways and does not append, or one that cannot be opened again | They are one process. If each was to have one worker, the machine has only one node, and says so. |

A log and a table that is yet to be filled look the same until the first seek, so Troth replaces `lseek` and its kin.
A model testing this found that a log opened with `w+` or `r+` was taken for a table, and lost lines, that flushing every stream hung if a thread of `main`'s was reading one, and that `--wrap` saw no seek in a shared library.
For the last kind, workers could have taken turns in one process. But a task that waits for memory must then either give up its turn, and its scratch with it, or hang.

**Tests.** `test_nodes_do_not_move_each_others_place_in_a_file_that_main_opened` and the two after it, in tests/process/test_process.py.

**Cost.** A program that has a descriptor of the last kind and one worker in each node uses one core of each machine.

A model reviewing this found three more ways to the shared place: a shared library's `fseeko64` or `fsetpos64`, a copy made by `dup`, and the first node's own seeks, which misplaced a Fortran record that needed none.
Those two functions are now replaced too, with the C library's `_IO_` names as the way to the originals in a static program. The shared description carries a mark that copies show, and the first node leaves it as the others do.
That lost lines of a log which the root had rewound, as a model found. So if the first seek of all goes back over what is written, its node stays on the shared place.
To let only that one seek stay lost the lines of a log whose header was patched.
Each seek then costs one `fcntl`, in a program that has such a file.

**Limit.** The first node stays on the shared description if the program has a lock on that file, since closing it could drop the lock.
