# Eviction was quadratic, and a healthy machine was given up

**Found by** a model testing the promise protocol. Two tasks of 68,000 inputs each never ended.

**Cause.** For each copy that it evicted, a poller walked past every pinned one while it held a connection.

**Fix.** It looks at 32, and otherwise takes the last off the list.

**Test.** `test_a_full_machine_evicts_beside_thousands_of_pinned_inputs`.

**Cost.** A copy that is being read may be forgotten while an unread one is further on.
