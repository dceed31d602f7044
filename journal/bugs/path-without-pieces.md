# The critical path left out the work behind a file's pieces

**Found by** a model testing the clients.

**How it showed.** One chain of a second that ended in a piece was reported with a path of 0.1 ms, and the advice was to use 14,711 workers.

**Cause.** The path was that of the `report` alone, which holds only the pieces' futures.

**Fix.** The result's writer takes the longest path of the report and its pieces. It costs nothing.

**Test.** `tests/reporting`, `test_the_critical_path_includes_what_led_to_a_piece`.
