# Emitted files that nobody missed, and messages that nobody needed

## The problem

Three faults were found by reading and by second tries, and each then got a test that failed.

- `emit(name, spawn<solve>())` with a `solve` that throws left a done job without the file. After a restart, not even `unread_errors` said why.
- Stopped folders, or a restored catalog, gave a result without its emitted files, and exited with 0.
- A job that had its result waited for ever for a message that only dropped work, or a forward, still held.

## An emit whose contents fail

| Option | Why not |
|---|---|
| Fail the job at once | Not built. One resonance would again cost a sweep its other files. |
| Fail it only if the future has no reader | Not built. A forward or a dropped task is a reader too, and passes the error to nobody. |
| Fail it unless some task caught the error | Not built. No checkpoint holds the catches, so a restart would change the outcome. |
| **The task stays posted for good** | Chosen. To every checkpoint it has not run, so each attempt finds it again. The job fails when it is quiet. |

The price is that a program can no longer catch that error from the emit's future. It catches it before it emits.

## How many files a result has

Only the coordinator knows, since attempts and groups repeat names. So the root's keeper asks it before it packs the head. It does so only if the attempt posted
a letter or had groups, or an earlier one emitted. Other jobs pay no trip.

The first key was `emitted_files`. It sorts before `files`, by which a head is recognised, so stopped folders took those results for inputs. The new tests caught that.

## Messages after the result

| Option | Why not |
|---|---|
| Have the sweeper watch every task of a scope | Not built. Each spawn in a scope would pay, and forwards, coroutines and a memo's tasks would still wait. |
| Follow a message's waiters | Not built. It stops at the first on another machine. |
| **Count the tasks that cannot emit** | Chosen. If they are all that is left, and the result's pieces are set, no message can change anything. |

The count walks the cells, about twenty times a second, but only in a job that has its result and still waits for a message.
