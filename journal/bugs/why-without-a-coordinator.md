# `troth why` showed a JSON error when the coordinator died

**Found by** a model checking the clients' record.

**How it showed.** `json.exception.type_error.302`, if the coordinator went while it was being asked.

**Cause.** A keeper with no coordinator answers "again" with a list of machines, which was parsed as findings, where `machines` is a count.

**Fix.** Such a reply is not parsed.

**Test.** `test_a_coordinator_that_dies_while_it_is_asked_is_no_error_in_the_reply`.

**Cost.** None.
