# A machine left between its group's end and the fetching of the result

**Found by** a model reviewing the keeper. The group then ran again from its start.

**Cause.** A leaving machine stayed in the crew only while it had a group's processes. A finished group has none, and no checkpoint.

**Fix.** It stays until the dispatcher has the result. A narrow trunk that must leave too makes its final cut after its groups have, so that it has such results.

**Tests.** `test_late_result.py`.

**Cost.** One more order to a machine for each group.
