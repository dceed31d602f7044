# Forked nodes moved each other's place in a file

**Found by** a model trying faults that users of other systems report.

**How it showed.** `main` opened a table, and tasks sought and read under a lock. With two nodes, most lookups gave another entry and the job was done.

**Cause.** A forked node shares each open file description with its siblings, but has its own copy of the lock.

**Fix.** A program that has any descriptor of its own open runs all the nodes of a machine in one process, as one with threads does.

**Test.** `test_nodes_do_not_move_each_others_place_in_a_file_that_main_opened` in tests/process/test_process.py.

Opening each file again in each node would mend this case, but not a pipe, a socket to a database or a device.
