# Drains, `retire` and holds lost the work of groups

**Found by** a model reviewing the keeper, and three testing groups, upkeep and the record of clients. Groups began again, while `tasks_rerun` said 0.

**Causes.**

- Only a dispatcher knew where a group's checkpoint was, and only within its crew. Nothing moved it off a leaving machine, or found it when the job resumed elsewhere.
- When all had notice, keepers stopped as soon as the trunk had.
- A group of several machines kept every copy on those, even in one rack.

**Fix.** A `GroupShelter` asks the machines outside the crew what they have, keeps two copies of each part on machines that stay, and enters them in [the account](../storage/one-account.md). A new dispatcher asks it before it plans, and so does a machine whose holders give no part. The copies go once the dispatcher has no use for them.
A cluster that stops waits for its crews. A group within one failure domain gets partners in another.

**Tests.** `GroupTest` and `test_table.py`.

**Cost.** A drain copies a group's checkpoint up to twice more. A group within one rack sends its copies to another.
