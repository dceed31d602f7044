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

## One list of a job's files

`Job::file_rows` gives a row for the inputs, for each file of the result and for each page of letters: its replicator, its kind, how far it is recorded, and the holders that the catalog has.
The account enters those rows, release keeps what they name, and repair advances those that are recorded. Before, each of the three walked the job's members by itself, so a new kind of file could be missed by one of them.
The rows are still made at each question. Two rules that were written twice are now written once: how many replicators may be busy (`advance_some`), and when a record takes new holders (`BlobReplicator::update`).

**That saved 4 lines, where a third of 2,500 had been hoped for.** The hope counted seven copiers, but four of them were one already: `kept_files`, `set_aside_copier` and `repairer` copy nothing, and only decide which `BlobReplicator`s exist.
Branches were counted with `llvm-cov` over seeds 1 to 2,000, at 4f780a33.

| Source | Lines | Branches that seeds take | Outcome |
|---|---|---|---|
| `blob_replicator` | 497 | 87% | The one copier of named files. Seeds have no shared disks. |
| `kept_files` | 74 | 97% | Its loop and its rows are merged. |
| `set_aside_copier` | 107 | 93% | Its loop is merged. The rest makes batches from machines' lists, since no record has these files. |
| `repairer` | 599 | 84% | Its round is about 30 lines. The rest decides what may be deleted and what is set aside. |
| `part_mover` | 215 | 95% | Left. A part has no hash to be fetched by: its source pushes it, under an order that fences late ones. A common loop would keep both protocols, and only add an interface. |
| `group_shelter` | 325 | 45% | Left. Seeds have no groups, so no copy of one is ever made. |
| `checkpoint_patrol` | 86 | 70% | Left. It copies nothing, and its half for groups never runs. |

Letters that are still arriving have no row. If they were wanted, machines would stop showing a lost past's letter of the same bytes, and `forget` could take its last copy.
