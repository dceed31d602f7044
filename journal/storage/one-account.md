# One account of what needs a machine

At 180993d5 five rules said when a machine might go: `retire`, `forget`, `forget` with a stalled catalog, drains with the dropping of dead machines, and a job's crew. Each read another list of files, counted names in the catalog as copies, and knew of no checkpoint but the trunk's.

## The design

Whatever keeps something enters a row in an `Account`: its kind, who may have it, who has shown it, and whether a later coordinator would find those. `Account::is_met` is the one rule, and `Departures::account_for` the one function that asks everybody.
The rows are made at each question and are not stored, so they cannot drift from what the replicators and movers know. Asking also sets off the checks that are lacking.

| Considered | Why not |
|---|---|
| A stored table of rows, which repair would read too | A second copy of every replicator's state, to be kept in step with the catalog's writes. The windows in which data was lost were just such gaps. |
| A list in the job's record of the machines where it has started | It goes stale with a licence or a library, and says nothing of a job that has only ever run on the retiring machine |
| A flag that tells the runtime to start no task | Programs of earlier releases would ignore it. A second machine whose first never answers has no task in any release. |
| Groups' checkpoints in the catalog | Thousands of groups commit without the coordinator, which is why they exist |
| Let the dispatcher move groups' checkpoints | A held job may have none, and it reaches only its crew |

Repair and release still go by the replicators, of which the account is a view. The scrubber checks every kept file, whatever needs it, and [a patrol](../bugs/held-checkpoint-not-repaired.md) checks the parts of checkpoints that the account counts. A crew decides by itself when a machine stops running groups, but that no longer lets the machine go.

## Tests

`tests/cluster/account/test_table.py` stocks one cluster with every kind of row, and replaces its machines in every way. It reads the two enumerations from `account.hpp`, so a new kind or way with no entry fails it.
It found two mistakes in the first version. `retire` never ended for a held group, since a rule for shared files had been applied to every row. And `forget` took the last sound copy of a set-aside result, since one failed call had erased what its machine had said.

## The rules in 0.4.0

The coordinator keeps one account of what needs each machine: attempts and groups, their checkpoints, programs and inputs, results, messages, emitted files, and what is set aside.
A copy counts only if its machine is up, and has shown it since it last restarted or found damage.

| The machine is | Whatever it may have needs |
|---|---|
| Drained, or dropped from the list as dead | Two copies on machines that stay, or one if the cluster will have only one |
| Retired | The same. Every unfinished job must also have started on a machine that stays. A file's copies may not shrink to one failure domain while a machine of another is away. |
| Forgotten without `--force` | One copy elsewhere, which has just been read from its disk |

No machine goes until every one that is up has said what it keeps. A file that has no sound copy left keeps no machine, except that `retire` asks you to delete one that is set aside.
A job that reads an input in place keeps none either: it finds the new holders.
The catalog notes where set-aside files and the checkpoints of resting groups lie, so a later coordinator knows what a dead machine had.
